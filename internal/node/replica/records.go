package replica

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/changeset"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Records is one published version of a node's records. It needs no lease, so it may be old, and is
// no ground for an answer. It is safe for concurrent use, and what it returns is valid until Release.
type Records Reading

// Records returns the reading's version of the records. It lasts as long as the reading, and is not released by itself.
func (v *Reading) Records() *Records { return (*Records)(v) }

// Release ends the pin.
func (v *Records) Release() { (*Reading)(v).Release() }

// Position returns the position of this version.
func (v *Records) Position() index.Position { return v.at.View.State().Position }

// Held says what this version holds: every record. It is zero while the node cannot name its version.
func (v *Records) Held() lookup.Held {
	version := &v.at.Records
	if version.Mark == (lookup.Mark{}) {
		return lookup.Held{}
	}
	held := lookup.Held{Mark: version.Mark, Providers: v.at.View.LastProvider()}
	held.Contexts[0] = lookup.Generations{End: version.Newest + 1}
	return held
}

// Knows reports whether m lies on the node's log, and the node has seen every change since. It may lie among the pending changes.
func (v *Records) Knows(m lookup.Mark) bool {
	version := &v.at.Records
	return m.Cluster == uint64(version.Cluster) && m.Position >= version.Oldest &&
		version.History.Includes(replication.Mark{Position: m.Position, Epoch: replication.Epoch(m.Epoch)})
}

// Since returns the span from a position that the node knows to this version.
func (v *Records) Since(first index.Position) lookup.Span {
	version := &v.at.Records
	span := lookup.Span{Cluster: uint64(version.Cluster), First: first}
	for end := range version.History.Ends {
		if end.Position >= first {
			span.Ends = append(span.Ends, lookup.EpochEnd{Epoch: uint64(end.Epoch), Last: min(end.Position, v.Position())})
		}
		if end.Position >= v.Position() {
			break
		}
	}
	return span
}

// Pending reports whether a change that the node has past this version touches one of an entry's records.
func (v *Records) Pending(g index.Generation, p index.ProviderNumber) bool {
	return slices.ContainsFunc(v.at.Pending, func(pc *changeset.Set) bool { return pc.TouchesRecords(g, p) })
}

// Filter makes f pass only entries whose records are both in held, and are the same at its mark,
// at this version and through every pending change. The node must know that mark, unless held is zero.
func (v *Records) Filter(f *store.Filter, held *lookup.Held) {
	last := v.at.View.LastProvider()
	if len(held.Ranges()) == 0 || last-min(held.Providers, last) > store.MaxStopped {
		f.Reset(0, 0)
		return
	}
	f.Reset(held.Contexts[0].First, held.Contexts[0].End)
	for n := last; n > held.Providers; n-- {
		f.StopProvider(n)
	}
	for _, pc := range v.at.Pending {
		stored, _ := slices.BinarySearch(pc.Generations, v.at.Records.Newest+1)
		if stored+len(pc.Providers) > store.MaxStopped {
			f.Reset(0, 0)
			return
		}
		for _, g := range pc.Generations[:stored] {
			f.StopGeneration(g)
		}
		for _, n := range pc.Providers {
			f.StopProvider(n)
		}
	}
	v.at.View.StopChanged(f, held.Mark.Position)
}

// Fetch is Reading.Fetch.
func (v *Records) Fetch(fetches []*store.Fetch, done func([]*store.Fetch)) {
	v.at.View.Fetch(fetches, done)
}

// Describe is store.View.Describe.
func (v *Records) Describe(matches []store.Match, buf *store.Buffer) (allLive bool) {
	return v.at.View.Describe(matches, buf)
}

// Read is store.View.ReadContexts.
func (v *Records) Read(matches []store.Match, wanted func(*store.Match) bool, limit int, buf *store.Buffer) (size int, err error) {
	size, err = v.at.View.ReadContexts(matches, wanted, limit, buf)
	return size, v.check(err)
}

// Contexts is store.View.Contexts.
func (v *Records) Contexts(after index.Generation, limit int) ([]index.Context, error) {
	list, err := v.at.View.Contexts(after, limit)
	return list, v.check(err)
}

// Changed is store.View.Changed.
func (v *Records) Changed(since index.Position) (contexts []index.Generation, providers []index.ProviderNumber, known bool) {
	return v.at.View.Changed(since)
}

// Provider is store.View.Provider.
func (v *Records) Provider(n index.ProviderNumber) (p index.Provider, found bool) {
	return v.at.View.Provider(n)
}

// ContextChanged returns what a store.Match tells by that name, or 0 unless the generation is live and large.
func (v *Records) ContextChanged(g index.Generation) index.Position {
	m := []store.Match{{Generation: g}}
	if v.Describe(m, nil); m[0].Small {
		return 0
	}
	return m[0].ContextChanged
}

// ProviderChanged is store.View.ProviderChanged.
func (v *Records) ProviderChanged(n index.ProviderNumber) index.Position {
	return v.at.View.ProviderChanged(n)
}

func (v *Records) check(err error) error {
	if err != nil {
		return (*Reading)(v).failed(err)
	}
	return nil
}
