package worker

import (
	"context"
	"errors"
	"testing"
	"testing/synctest"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestAGossipedAnnounceOutlastsAnOutageButNotARefusal(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, last := range []error{nil, &wire.Refusal{Cause: wire.Forbidden}} {
			answers := []error{context.DeadlineExceeded, control.ErrBusy, &wire.Refusal{Cause: wire.Outdated}, last}
			err := untilDecided(t.Context(), func() (answer error) {
				answer, answers = answers[0], answers[1:]
				return answer
			})
			if !errors.Is(err, last) {
				t.Errorf("got %v, want %v", err, last)
			}
		}
	})
}
