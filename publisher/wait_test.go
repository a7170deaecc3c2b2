package publisher

import (
	"context"
	"errors"
	"testing"
	"time"
)

func TestWaitTakesNoOtherRemovalOfTheTargetForTheSecondStage(t *testing.T) {
	p := openAcknowledged(t, t.TempDir(), "a")
	first := must(p.chain.advertisement(must(p.Publish(t.Context(), replacingUpload()))[0].Ad()))
	target := targetOf(first)
	later := addition(newTemporaryID(target, ""), first.Entries, first.Metadata, target)
	must(p.chain.commit(t.Context(), must(p.Head()), []draft{removal(target), removal(first.ContextID), later}, nil))
	ctx, cancel := context.WithTimeout(t.Context(), time.Second)
	defer cancel()
	go p.repeat(ctx, func(ctx context.Context) error { return p.waiters.poll(ctx, p.index, p.Head) })
	if err := p.Wait(ctx, first.CID); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("while the later replacement is under way, Wait gave %v", err)
	}
}
