package worker

import (
	"testing"
	"testing/synctest"
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/proto/control"
)

func TestOnlyAPromptRepeatWaitsAndTheRestAreForgotten(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var polled polledAds
		first, second := cid.NewCidV1(cid.DagJSON, []byte{0, 1, 1}), cid.NewCidV1(cid.DagJSON, []byte{0, 1, 2})
		polled.note(first, 7)
		if published, waits := polled.recent(first); !waits || published != 7 {
			t.Fatalf("a prompt repeat: waits %v, past %d", waits, published)
		}
		time.Sleep(control.MaxAwait)
		polled.note(second, 8)
		if _, waits := polled.recent(first); waits || len(polled.ads) != 1 {
			t.Fatalf("a later question: waits %v, with %d remembered", waits, len(polled.ads))
		}
	})
}
