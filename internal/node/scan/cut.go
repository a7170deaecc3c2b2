package scan

import (
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A form is how much of a key an answer has.
type form uint8

const (
	// withheld is a marker in place of the key's entries.
	withheld form = iota
	// brief is each provider's newest context of each class.
	brief
	// full is also each provider's newest contexts, within lookup.MaxContexts and lookup.MaxContextsSize.
	full
	forms
)

// A shortlist is what a default answer may need of a bucket. It takes the bucket a page at a time.
// It goes by the sizes of whole records, so that holding records never changes an answer.
type shortlist struct {
	limits
	keys  []listedKey
	picks []pick
	// values holds the picks' values and inline records, since a page's memory is used again.
	values []byte
	// briefPicks counts those that the brief forms need.
	briefPicks int
	// atMost is the size of the full forms if no two entries shared a context, and more than any aim once one was given up.
	atMost int
	// tallies is by provider number. Those of providers are in use.
	tallies   []tally
	providers []index.ProviderNumber
	fitting
}

type listedKey struct {
	key  index.Key
	form form
	// fullest is the last form that the picks from first up to end are enough for.
	fullest    form
	first, end int
}

type pick struct {
	store.Match
	// from is the first form that has this entry.
	from form
	// more says for each form whether it leaves out contexts of the provider.
	more [forms]bool
}

// A tally is what a provider has in the bucket.
type tally struct {
	keys, entries int
	// recordSize is that of its record, once an answer's size includes it.
	recordSize int
	// The rest is about the key with this number, from 1, counted from its newest context back.
	key, contexts, size int
	classes             uint32 // a bit for each
	cut                 [forms]bool
}

func (l *shortlist) reset(expectedKeys uint64) {
	for _, n := range l.providers {
		l.tallies[n] = tally{}
	}
	l.limits, l.briefPicks, l.atMost = limitsFor(expectedKeys), 0, 0
	l.keys, l.picks, l.values, l.providers = l.keys[:0], l.picks[:0], l.values[:0], l.providers[:0]
}

// needsNoCut reports whether a whole bucket is its own answer. It needs no look at matches that passed the filter.
func needsNoCut(matches []store.Match, aim int) bool {
	ofKey, total := 0, 0
	for i := range matches { // without asking where keys end, which cannot be predicted
		size := max(int(matches[i].ContextSize), store.SmallRecord)
		ofKey, total = ofKey+size, total+size+entrySize+len(matches[i].Value)
	}
	// Providers' records are left out: all are needed in any form.
	if total > aim/4 || ofKey <= lookup.MaxContextsSize {
		return total <= aim/4
	}
	ofKey = 0
	for i := range matches {
		m := &matches[i]
		if i > 0 && m.Key != matches[i-1].Key {
			ofKey = 0
		}
		if ofKey += max(int(m.ContextSize), store.SmallRecord); ofKey > lookup.MaxContextsSize {
			return false
		}
	}
	return true
}

// A scan passes no key that the cut would shorten.
const _ uint = lookup.MaxContexts - store.MaxPassedPerKey

// A key with too many contexts also has too many bytes, if each counts as a small record at least.
const _, _ uint = lookup.MaxContextsSize - lookup.MaxContexts*store.SmallRecord, lookup.MaxContexts*store.SmallRecord - lookup.MaxContextsSize

// add takes the described matches of some whole keys, which follow those that it has.
func (l *shortlist) add(matches []store.Match) {
	for len(matches) > 0 {
		n := firstKeyLen(matches)
		l.addKey(matches[:n])
		matches = matches[n:]
	}
}

// firstKeyLen counts the matches that have the first one's key.
func firstKeyLen(matches []store.Match) int {
	n := 1
	for n < len(matches) && matches[n].Key == matches[0].Key {
		n++
	}
	return n
}

// addKey takes one key's matches, which are oldest first.
func (l *shortlist) addKey(matches []store.Match) {
	k := listedKey{key: matches[0].Key, fullest: full, first: len(l.picks)}
	size := 0
	for i := len(matches) - 1; i >= 0; i-- {
		m := &matches[i]
		t, class, from := l.tally(m.Provider), uint32(1)<<m.Class, brief
		t.entries, t.contexts, t.size = t.entries+1, t.contexts+1, t.size+int(m.ContextSize)
		if m.Class != index.Unclassed && t.classes&class != 0 {
			from, t.cut[brief] = full, true
			if t.contexts > lookup.MaxContexts || t.size > lookup.MaxContextsSize {
				t.cut[full] = true
				continue
			}
		}
		t.classes |= class
		size += pickSize(m)
		if from == brief || size <= l.aim {
			l.picks = append(l.picks, pick{Match: *m, from: from})
		}
	}
	l.atMost += size
	picks := l.picks[k.first:]
	slices.Reverse(picks)
	// What cannot be in the answer is dropped at once, so that the list stays about as small as an answer.
	switch {
	case l.briefPicks*entrySize > l.aim && l.fewestKeys(picks) > l.mostKeys:
		k.fullest = withheld
	case size > l.aim || k.first*entrySize > 2*l.aim:
		k.fullest = brief
	}
	picks = slices.DeleteFunc(picks, func(p pick) bool { return p.from > k.fullest })
	for i := range picks {
		p := &picks[i]
		l.values = append(l.values, p.Value...)
		p.Value, p.more = l.values[len(l.values)-len(p.Value):], l.tallies[p.Provider].cut
		if p.Inline {
			l.values = append(l.values, p.Context...)
			p.Context = l.values[len(l.values)-len(p.Context):]
		}
		if p.from == brief {
			l.briefPicks++
		}
	}
	k.end = k.first + len(picks)
	l.keys, l.picks = append(l.keys, k), l.picks[:k.end]
}

// tally returns a provider's tally for the key that is being added.
func (l *shortlist) tally(n index.ProviderNumber) *tally {
	if int(n) >= len(l.tallies) {
		l.tallies = append(l.tallies, make([]tally, int(n)+1-len(l.tallies))...)
	}
	t := &l.tallies[n]
	if key := len(l.keys) + 1; t.key != key {
		if t.key == 0 {
			l.providers = append(l.providers, n)
		}
		*t = tally{keys: t.keys + 1, entries: t.entries, key: key}
	}
	return t
}

// fewestKeys returns the fewest keys that any of the picks' providers has in the bucket.
func (l *shortlist) fewestKeys(picks []pick) int {
	fewest := lookup.MaxBucketSize
	for i := range picks {
		fewest = min(fewest, l.tallies[picks[i].Provider].keys)
	}
	return fewest
}
