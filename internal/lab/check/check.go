// Package check judges answers against the chains of a workload.
//
// An answer is right if, for each provider, it is exactly what the chain says at
// one stage, no earlier than the floor (what had to be visible when the lookup began) and
// no later than the ceiling (what the provider had published when it ended).
// The earliest stage that fits then becomes the floor, which is what holds later
// lookups, by any reader and on any shard, to chain order.
package check

import (
	"bytes"
	"fmt"
	"maps"
	"sync"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/synth"
)

const (
	// contextCap is how many contexts of one provider a capped answer must carry.
	contextCap = 64
	// A hash may not fit in an answer if it has crowdingContexts, and providers enough to keep as many within the cap.
	// It then needs only each provider's newest of each offer.
	crowdingContexts = 2000
)

// A Record says that a provider holds a hash in one context.
type Record struct {
	Provider  peer.ID  `json:"provider"`
	ContextID []byte   `json:"context"`
	Metadata  []byte   `json:"metadata"`
	Addrs     []string `json:"addrs"`
	// More is set if the index said that it left out older contexts of the provider.
	More bool `json:"more,omitempty"`
}

// An Answer is the result of a lookup that did not fail, in any order. The zero
// Answer is "not found".
type Answer struct {
	Records []Record `json:"records,omitempty"`
}

// Options adapt a Checker to how answers are got.
type Options struct {
	// Lenient is for answers that are put together from several requests, and for
	// indexes that promise less. Revived, Torn and OldAddresses are counted apart
	// and not returned, addresses may be left out, and answers raise no floor.
	Lenient bool
	// Refresh, if set, brings the ceilings up to date. It is called only for an
	// answer that would otherwise be wrong. Publishers in other processes need it.
	Refresh func() error
}

// A Checker judges answers. It is safe for concurrent use, and takes a lock only to
// count a fault, to raise a floor, or for an advertisement that is half applied.
type Checker struct {
	crowding int // crowdingContexts, but in tests
	model
	progress *synth.Progress
	options  Options
	shown    shownParts

	mu    sync.Mutex
	tally Tally
}

// New returns a checker for the world of progress.
func New(progress *synth.Progress, o Options) *Checker {
	tally := Tally{map[Kind]uint64{}, map[Kind]uint64{}}
	return &Checker{crowding: crowdingContexts, model: newModel(progress.World()), progress: progress, options: o, tally: tally}
}

// Begin must be called before a lookup is sent. Its result goes to Check.
func (c *Checker) Begin() synth.Moment { return c.progress.Now() }

// Passes reports whether an answer is right by what is known now. It never waits, and counts no fault.
func (c *Checker) Passes(began synth.Moment, h synth.Hash, answer Answer) bool {
	return len(c.judge(began, h, answer)) == 0
}

// Check judges the answer to a lookup of h, and keeps no part of it. It returns nil,
// a *Fault, or the error of Options.Refresh.
func (c *Checker) Check(began synth.Moment, h synth.Hash, answer Answer) error {
	faults := c.judge(began, h, answer)
	if len(faults) > 0 && c.options.Refresh != nil {
		if err := c.options.Refresh(); err != nil {
			return err
		}
		faults = c.judge(began, h, answer)
	}
	if len(faults) == 0 {
		return nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, f := range faults {
		if !c.options.Lenient || f.Kind != Revived && f.Kind != Torn && f.Kind != OldAddresses {
			c.tally.Wrong[f.Kind]++
			f.Hash = h
			return &f
		}
	}
	c.tally.Tolerated[faults[0].Kind]++
	return nil
}

// Tally returns the faults so far, one for each answer that had any.
func (c *Checker) Tally() Tally {
	c.mu.Lock()
	defer c.mu.Unlock()
	return Tally{maps.Clone(c.tally.Wrong), maps.Clone(c.tally.Tolerated)}
}

// A claim is what an answer says of one context that ever holds the hash.
type claim struct {
	adders []*synth.Ad // of the hash to the context, one for each generation
	record *Record     // nil if the context is not listed
}

// A room is the reusable memory of one judgement.
type room struct {
	adders []*synth.Ad
	claims []claim
}

var rooms = sync.Pool{New: func() any { return new(room) }}

func (c *Checker) judge(began synth.Moment, h synth.Hash, answer Answer) (faults []Fault) {
	room := rooms.Get().(*room)
	defer rooms.Put(room)
	room.adders = c.appendAdders(room.adders[:0], h)
	claims := room.claims[:0]
	for adders := room.adders; len(adders) > 0; {
		n := 1
		for n < len(adders) && adders[n].Context == adders[0].Context {
			n++
		}
		claims, adders = append(claims, claim{adders: adders[:n]}), adders[n:]
	}
	room.claims = claims
	for i := range answer.Records {
		record := &answer.Records[i]
		at, found := c.claimOf(claims, record)
		if found && claims[at].record == nil {
			claims[at].record = record
			continue
		}
		fault := Fault{Kind: Foreign, Detail: fmt.Sprintf("provider %s, context %x", record.Provider, record.ContextID)}
		if found {
			fault.Kind = Duplicate
		}
		return []Fault{fault}
	}
	fewest := contextCap
	if len(claims) >= c.crowding && countProviders(claims)*contextCap >= c.crowding {
		fewest = 1
	}
	for len(claims) > 0 {
		provider, n := claims[0].adders[0].Provider, 1
		for n < len(claims) && claims[n].adders[0].Provider == provider {
			n++
		}
		chain := verdict{provider: provider, hash: h, began: began, shown: &c.shown, floor: c.progress.Floor(provider, began), ceiling: c.progress.Ceiling(provider)}
		excuseOlder(claims[:n], fewest)
		if stage := chain.fit(claims[:n], c.options.Lenient); len(chain.faults) > 0 {
			faults = append(faults, chain.faults...)
		} else if !c.options.Lenient {
			if stage > chain.floor {
				c.progress.RaiseFloor(provider, stage)
			}
			for _, p := range chain.undone {
				if p.ad.Done() > stage {
					c.shown.note(p, c.progress)
				}
			}
		}
		claims = claims[n:]
	}
	return faults
}

func countProviders(claims []claim) (n int) {
	for i, c := range claims {
		if i == 0 || c.adders[0].Provider != claims[i-1].adders[0].Provider {
			n++
		}
	}
	return n
}

// versions returns the context's versions from the listed one on, or none.
func (c claim) versions() []*synth.Ad {
	versions := c.adders[0].Context.Versions
	for len(versions) > 0 && (versions[0].Removes() || !bytes.Equal(versions[0].Metadata, c.record.Metadata)) {
		versions = versions[1:]
	}
	return versions
}
