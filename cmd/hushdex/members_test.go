package main

import (
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/proto/control"
)

// A handingOver catalog refuses every order at once, until it has a new leader.
type handingOver struct{ until time.Time }

func (h handingOver) Administer(_ control.Order, done func(string, error)) {
	if time.Now().Before(h.until) {
		done("", control.ErrUnavailable)
	} else {
		done("done", nil)
	}
}

func TestOrderOutlastsAHandOver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if err := insist(t.Context(), handingOver{time.Now().Add(2 * time.Second)}, control.Order{}, io.Discard); err != nil {
			t.Error(err)
		}
		if insist(t.Context(), handingOver{time.Now().Add(time.Hour)}, control.Order{}, io.Discard) == nil {
			t.Error("the command waited for an hour")
		}
	})
}
