package crowding_test

import (
	"context"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/ledgertest"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

// A padder hides keys of one bucket among random ones, under rules that are the default ones scaled down by 2^8.
type padder struct {
	ledgertest.Chain
	random *rand.Rand
}

const (
	paddedQuota = 156
	aimedPerAd  = 8
)

func newPadder(t *testing.T) *padder {
	p, rules := &padder{ledgertest.Chain{Catalog: ledgertest.New(t, index.Compact)}, rand.New(rand.NewPCG(1, 2))}, wire.NewestRules()
	rules.SampleBits, rules.Quota.Crowding, rules.SpreadWindow = rules.SampleBits-8, paddedQuota, rules.SpreadWindow>>14
	p.Adopt(rules)
	return p
}

// add sends a context with 32 random keys, and others that start with these bits.
func (p *padder) add(contextID string, heads ...uint64) error {
	for range 32 {
		heads = append(heads, p.random.Uint64())
	}
	slices.Sort(heads)
	run := index.Run{ValueSize: 16}
	for _, head := range heads {
		run.Data = append(binary.BigEndian.AppendUint64(run.Data, head), make([]byte, 4+run.ValueSize)...)
	}
	ad := wire.Ad{ContextID: []byte(contextID), Metadata: []byte(ledgertest.Bitswap), Entries: ledgertest.Name(fmt.Sprint("entries ", p.Steps))}
	return p.Commit(wire.Op{Ad: ad, Run: 1}, run)
}

func (p *padder) aimed(n int) (heads []uint64) {
	for range n {
		heads = append(heads, 0xabcdef01<<32|uint64(p.random.Uint32()))
	}
	return heads
}

func (p *padder) remove(t *testing.T, contextID string) {
	t.Helper()
	if err := p.Apply(wire.Ad{ContextID: []byte(contextID), Remove: true}); err != nil {
		t.Fatal(err)
	}
}

// pad sends random keys until they hide the aimed ones from the count by region, and removes them.
func (p *padder) pad(t *testing.T) {
	t.Helper()
	heads := make([]uint64, 2*256*aimedPerAd)
	for i := range heads {
		heads[i] = p.random.Uint64()
	}
	if err := p.add("padding", heads...); err != nil && !stopped(err) {
		t.Fatal(err)
	}
	p.remove(t, "padding")
}

func stopped(err error) bool {
	return strings.Contains(fmt.Sprint(err), "entries in one bucket, over twice its crowding quota")
}

func TestPaddingDoesNotHideACrowdedBucket(t *testing.T) {
	for story, aimed := range map[string]func(*padder) []uint64{
		"new keys": func(p *padder) []uint64 { return p.aimed(aimedPerAd) },
		"the same keys": func(*padder) []uint64 {
			return []uint64{7 << 60, 7<<60 + 1, 7<<60 + 2, 7<<60 + 3, 7<<60 + 4, 7<<60 + 5, 7<<60 + 6, 7<<60 + 7}
		},
	} {
		t.Run(story, func(t *testing.T) {
			p, ads := newPadder(t), 0
			for ; ; ads++ {
				p.pad(t)
				err := p.add(fmt.Sprint(ads), aimed(p)...)
				if stopped(err) {
					break
				}
				if err != nil || ads*aimedPerAd > 4*paddedQuota {
					t.Fatalf("after %d aimed entries: %v", ads*aimedPerAd, err)
				}
			}
			if ads*aimedPerAd < paddedQuota {
				t.Errorf("stopped after %d aimed entries", ads*aimedPerAd)
			}
			p.remove(t, fmt.Sprint(ads-1))
			if err := p.add("another try", aimed(p)...); !stopped(err) {
				t.Errorf("after removing the last sample: %v", err)
			}
			raise := &operator.Command{Verb: operator.SetQuota, Peer: ledgertest.Provider, Quota: operator.Quota{Crowding: 10 * paddedQuota}}
			if _, err := p.Client(auth.Admin).Send(time.Time{}, raise)(context.Background()); err != nil {
				t.Fatal(err)
			}
			if err := p.add("another try", aimed(p)...); err != nil {
				t.Errorf("with a higher quota: %v", err)
			}
		})
	}
}

func TestRemovedEntriesCrowdNothingAndLeaveNoSamples(t *testing.T) {
	p, popular := newPadder(t), uint64(7<<60)
	for n := range 10 * paddedQuota {
		if err := p.add(fmt.Sprint(n), popular); err != nil {
			t.Fatalf("context %d: %v", n, err)
		}
		if n >= paddedQuota/10 {
			p.remove(t, fmt.Sprint(n-paddedQuota/10))
		}
	}
	// Each advertisement has a row, and each removal one more. The samples of all contexts would be 2,600.
	if rows, _ := p.Size(); rows > int(p.Steps)*3/2+100 {
		t.Errorf("%d advertisements have left %d rows", p.Steps, rows)
	}
}
