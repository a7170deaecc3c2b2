package exporter

import (
	"context"
	"testing"
	"testing/synctest"

	"github.com/hushdex/hushdex/internal/admission"
)

func TestOneAddressCannotKeepOthersFromTheirTurns(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		defer cancel()
		turns, started, finish := newTurns(4, 2), make(chan *admission.Reader, maxWaiting), make(chan struct{})
		ask := func(from *admission.Reader, times int) {
			for range times {
				go func() {
					if release, err := turns.take(ctx, from); err == nil {
						defer release()
						started <- from
						select {
						case <-finish:
						case <-ctx.Done():
						}
					}
				}()
			}
			synctest.Wait()
		}
		flooders, modest := []*admission.Reader{{}, {}}, new(admission.Reader)
		if ask(flooders[0], 300); len(started) != 2 {
			t.Fatalf("one address has %d of 4 turns", len(started))
		}
		ask(flooders[1], 300)
		ask(modest, 1)
		for len(started) > 0 {
			<-started
		}
		if finish <- struct{}{}; <-started != modest {
			t.Error("the next turn went to a flood")
		}
		cancel()
		if synctest.Wait(); len(turns.shares) > 0 {
			t.Errorf("%d addresses are remembered", len(turns.shares))
		}
	})
}
