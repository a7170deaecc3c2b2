package ledger_test

import (
	"errors"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

var longText = strings.Repeat("x", 100_000)

func peerNamed(v any) peer.ID { return peer.ID(ledgertest.Name(v).Hash()) }

func longLink(size int) cid.Cid {
	inline, _ := multihash.Encode(make([]byte, size), multihash.IDENTITY)
	return cid.NewCidV1(cid.DagCBOR, inline)
}

func TestEveryFieldOfAStepIsBounded(t *testing.T) {
	for field, lengthen := range map[string]func(*wire.Advance){
		"head":       func(a *wire.Advance) { a.Progress.Head = longLink(300) },
		"blocked":    func(a *wire.Advance) { a.Progress.Blocked = longLink(300) },
		"queued":     func(a *wire.Advance) { a.Queued = []cid.Cid{longLink(300)} },
		"waiting":    func(a *wire.Advance) { a.Progress.Waiting = longText },
		"unfollowed": func(a *wire.Advance) { a.Progress.Unfollowed = longText },
		"address":    func(a *wire.Advance) { a.Progress.Addrs = []string{longText} },
		"addresses":  func(a *wire.Advance) { a.Progress.Addrs = make([]string, 1000) },
		"name":       func(a *wire.Advance) { a.Ops[0].Ad.CID = longLink(300) },
		"entries":    func(a *wire.Advance) { a.Ops[0].Ad.Entries = longLink(300) },
		"context":    func(a *wire.Advance) { a.Ops[0].Ad.ContextID = make([]byte, 300) },
		"metadata":   func(a *wire.Advance) { a.Ops[0].Ad.Metadata = []byte(longText) },
		"reason":     func(a *wire.Advance) { a.Ops[0].Reason = longText },
		"resume":     func(a *wire.Advance) { a.Ops[0].Resume = []byte(longText) },
	} {
		step := ledgertest.Advance(0, ledgertest.Add(1, "a"))
		lengthen(step)
		refusal, ok := errors.AsType[*wire.Refusal](ledgertest.Send(ledgertest.New(t, index.Compact), auth.Ingest, step))
		if !ok || refusal.Cause != wire.OverLimit {
			t.Errorf("a long %s gets %v", field, refusal)
		}
	}
}

func TestHugeRowsOfTheThirdRulesAreReadAFewAtATime(t *testing.T) {
	const chains, size = 24, 1 << 20
	// In the recording, each chain has a place in its entries and a queued link of that size.
	c := ledgertest.Replayed(t, index.Compact)
	c.Adopt(wire.NewestRules())
	upgraded := c.BytesRead()
	for more := true; more; {
		before := c.BytesRead()
		if more = c.KeepUp(); c.BytesRead()-before > 8*size {
			t.Fatalf("a step of the sweep has read %d bytes", c.BytesRead()-before)
		}
	}
	if read := c.BytesRead() - upgraded; read < chains*size || read > 2*chains*size {
		t.Fatalf("the sweep has read %d bytes, and should read the long marks and no long chain", read)
	}
}
