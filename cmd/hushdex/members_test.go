package main

import (
	"io"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A handingOver catalog refuses every command at once, until it has a new leader.
type handingOver struct{ until time.Time }

func (h handingOver) Administer(_ control.Command, done func(string, error)) {
	if time.Now().Before(h.until) {
		done("", control.ErrUnavailable)
	} else {
		done("done", nil)
	}
}

func TestOrderOutlastsAHandOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := administer(t.Context(), handingOver{time.Now().Add(2 * time.Second)}, operator.Command{Verb: operator.Trust}, io.Discard); err != nil {
			t.Error(err)
		}
		if administer(t.Context(), handingOver{time.Now().Add(time.Hour)}, operator.Command{Verb: operator.Trust}, io.Discard) == nil {
			t.Error("the command waited for an hour")
		}
		if administer(t.Context(), handingOver{time.Now().Add(time.Second)}, operator.Command{Verb: operator.RotateKey}, io.Discard) == nil {
			t.Error("a command that is not safe to repeat was repeated")
		}
	})
}

func TestEveryVerbIsListedUnderACommandThatExists(t *testing.T) {
	for _, verb := range operator.Verbs() {
		if cmd, rest, err := root.Find(strings.Fields(verb.Words())); err != nil || len(rest) > 0 || verb.IsLeaders() && verb.Words() != "" && cmd.HasSubCommands() {
			t.Errorf("%q is no command: %v", verb.Words(), err)
		}
	}
}
