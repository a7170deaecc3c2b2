package scan

import (
	"cmp"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A default answer gives each key the fullest form that there is room for. See journal/bounded-buckets.md.

const (
	// usualAim leaves room in 1 MiB, to which a sealed response is padded, for what goes around a bucket.
	usualAim = 1<<20 - 8<<10
	// aimPerKey is for wide buckets. It is five times what usual records need.
	aimPerKey = 4 << 10
	// These are what a marker takes in either protocol at most, and an entry besides its value and records.
	markerSize = 22
	entrySize  = markerSize + 2*lengthSize
	lengthSize = 4
)

// limits follow from how many keys a prefix is meant for.
type limits struct {
	// aim is the size that an answer passes only to keep a key that an honest provider may have.
	aim int
	// mostKeys is more than chance puts in a bucket, once in 10^12 times and with the estimate a fifth too low.
	// Only a provider that has searched for hashes has more.
	mostKeys int
	// mostEntries is over twice the most contexts that a real provider is known to have for one block.
	mostEntries int
}

func limitsFor(expectedKeys uint64) limits {
	n := int(min(expectedKeys, MaxBudget))
	return limits{aim: min(max(usualAim, aimPerKey*n), lookup.MaxBucketSize), mostKeys: 32 + 2*n, mostEntries: 1<<16 + 8*n}
}

func pickSize(m *store.Match) int { return entrySize + len(m.Value) + int(m.ContextSize) }

// fitting is the answer that the keys' present forms make.
type fitting struct {
	size int
	// markers counts those of an answer in which all is withheld.
	markers int
	// sent holds the contexts whose records size includes.
	sent  map[index.Generation]struct{}
	order []rankedKey
	// fresh lists the providers that raise is adding.
	fresh []index.ProviderNumber
}

// A rankedKey is the place of a key, and what decides its turn.
type rankedKey struct{ place, rank, size int }

// fit sets the form of every key. The brief forms come first. If they pass the aim, the keys that only crowding providers
// have are withheld, and the rest only if a frame cannot hold them. Then the smallest keys get their full form.
func (l *shortlist) fit(records *replica.Records, denied int) {
	l.markers, l.atMost = len(l.keys)+denied, l.atMost+markerSize*denied
	for _, n := range l.providers {
		l.atMost += len(sealedProvider(records, n))
	}
	if l.atMost <= l.aim {
		for i := range l.keys {
			l.keys[i].form = full
		}
		return
	}
	l.withholdAll()
	all := true
	for i := 0; all && i < len(l.keys); i++ {
		all = l.raise(records, &l.keys[i], brief, l.aim)
	}
	if !all {
		l.withholdAll()
		for _, k := range l.ranked(brief, l.fewestKeys) {
			if k.rank <= l.mostKeys {
				l.raise(records, &l.keys[k.place], brief, lookup.MaxBucketSize)
			}
		}
	}
	limit := l.aim
	if l.size > limit { // small keys should not pay for that
		limit = min(l.size+l.aim/4, lookup.MaxBucketSize)
	}
	for _, k := range l.ranked(full, func([]pick) int { return 0 }) {
		l.raise(records, &l.keys[k.place], full, limit)
	}
}

func (l *shortlist) withholdAll() {
	if l.sent == nil {
		l.sent = map[index.Generation]struct{}{}
	}
	clear(l.sent)
	l.size = markerSize * l.markers
	for i := range l.keys {
		l.keys[i].form = withheld
	}
	for _, n := range l.providers {
		l.tallies[n].recordSize = 0
	}
}

// ranked lists the keys for which a form is the next, by rank and then by the size that it adds.
func (l *shortlist) ranked(next form, rank func([]pick) int) []rankedKey {
	l.order = l.order[:0]
	for i := range l.keys {
		if k := &l.keys[i]; k.form == next-1 && k.fullest >= next {
			picks := l.picks[k.first:k.end]
			r := rankedKey{place: i, rank: rank(picks)}
			for j := range picks {
				if picks[j].from == next {
					r.size += pickSize(&picks[j].Match)
				}
			}
			l.order = append(l.order, r)
		}
	}
	slices.SortFunc(l.order, func(a, b rankedKey) int { return cmp.Or(a.rank-b.rank, a.size-b.size, a.place-b.place) })
	return l.order
}

// raise gives a key its next form, if the answer then stays within a limit.
func (l *shortlist) raise(records *replica.Records, k *listedKey, next form, limit int) (raised bool) {
	picks, size := l.picks[k.first:k.end], l.size
	if next == brief {
		size -= markerSize
	}
	l.fresh = l.fresh[:0]
	for i := range picks {
		p := &picks[i]
		if p.from != next {
			continue
		}
		size += pickSize(&p.Match)
		if _, sent := l.sent[p.Generation]; sent {
			size -= int(p.ContextSize)
		}
		if t := &l.tallies[p.Provider]; t.recordSize == 0 {
			t.recordSize, l.fresh = lengthSize+len(sealedProvider(records, p.Provider)), append(l.fresh, p.Provider)
			size += t.recordSize
		}
	}
	if size > limit || k.fullest < next {
		for _, n := range l.fresh {
			l.tallies[n].recordSize = 0
		}
		return false
	}
	for i := range picks {
		if picks[i].from == next {
			l.sent[picks[i].Generation] = struct{}{}
		}
	}
	k.form, l.size = next, size
	return true
}

// choose adds the keys to a in their forms. They last until the list is reset.
func (l *shortlist) choose(a *selection) {
	for i := range l.keys {
		k := &l.keys[i]
		if k.form == withheld {
			a.withheld = append(a.withheld, k.key)
		}
		for j := k.first; j < k.end; j++ {
			if p := &l.picks[j]; p.from <= k.form {
				a.matches, a.more = append(a.matches, p.Match), append(a.more, p.more[k.form])
			}
		}
	}
	for _, n := range l.providers {
		if t := &l.tallies[n]; t.entries > l.mostEntries || t.keys > l.mostKeys && len(a.withheld) > 0 {
			a.crowding = append(a.crowding, n)
		}
	}
}
