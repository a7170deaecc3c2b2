package lookup

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
)

var (
	// ErrMixedIndexes ends the life of a reader whose URLs have named two indexes.
	ErrMixedIndexes = errors.New("the URLs have led to different indexes: start this reader again, and tell it which to expect")
	// ErrUnsure lasts until enough URLs have answered.
	ErrUnsure = errors.New("too few of the URLs have answered to show that over half lead to one index: a reader that is told which index to expect needs only one")
)

// A Tally keeps a reader to one index for life. That is the one that it was told to expect, or else the one that over half
// of its URLs have themselves named. In the second case it stops for good if any of them ever names another.
// It is safe for concurrent use. js/src/tally.ts is its twin, and journal/one-index-for-life.md has the reasons.
type Tally struct {
	urls     []string
	expected bool
	verdict  atomic.Pointer[verdict]

	mu sync.Mutex
	// first is the first identity with a name, which firstURL gave.
	first    Identity
	firstURL string
	// named has the URLs that have given that name, and nameless those that have served without any, as an old release does.
	named, nameless map[string]bool
}

type verdict struct {
	index Identity
	err   error
}

// NewTally takes the URLs that a reader was given, and the name that it expects or "".
func NewTally(urls []string, expect string) *Tally {
	t := &Tally{urls: slices.Compact(slices.Sorted(slices.Values(urls))), expected: expect != "", named: map[string]bool{}, nameless: map[string]bool{}}
	if t.expected || len(t.urls) == 1 { // one URL is a majority, whatever it turns out to say
		t.verdict.Store(&verdict{index: Identity{expect, expect}})
	} else {
		t.verdict.Store(&verdict{err: ErrUnsure})
	}
	return t
}

// Expects reports whether the reader was told the name.
func (t *Tally) Expects() bool { return t.expected }

// Name returns the index's name, which is "" if its servers give none, or else ErrUnsure or ErrMixedIndexes.
func (t *Tally) Name() (string, error) {
	v := t.verdict.Load()
	return v.index.Name(), v.err
}

// Note takes what a URL has said of itself. Only the reader's own URLs count. An identity without a name
// may be noted only if it came with a layout or a key, since a server that is starting gives none either.
func (t *Tally) Note(url string, id Identity) {
	if v := t.verdict.Load(); t.expected || v.err == nil && id.Name() != "" && id.SameIndex(v.index) {
		return
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	if _, given := slices.BinarySearch(t.urls, url); !given || errors.Is(t.verdict.Load().err, ErrMixedIndexes) {
		return
	}
	switch {
	case id.Name() == "":
		if t.nameless[url] = true; len(t.named) == 0 && 2*len(t.nameless) > len(t.urls) {
			t.verdict.Store(new(verdict))
		}
		return
	case len(t.named) == 0:
		t.first, t.firstURL = id, url
	case !id.SameIndex(t.first):
		t.verdict.Store(&verdict{err: fmt.Errorf("%w: %s named %.16q, and %s named %.16q", ErrMixedIndexes, t.firstURL, t.first.Name(), url, id.Name())})
		return
	}
	if t.named[url] = true; 2*len(t.named) > len(t.urls) {
		t.verdict.Store(&verdict{index: t.first})
	} else {
		t.verdict.Store(&verdict{err: ErrUnsure})
	}
}

// Check returns nil if an answer from a URL is of the reader's index, or if the URLs give no name to compare. It changes nothing.
func (t *Tally) Check(url string, id Identity) error {
	switch v := t.verdict.Load(); {
	case v.err != nil || id.SameIndex(v.index) || v.index.Name() == "":
		return v.err
	case id.Name() == "":
		return fmt.Errorf("%s names no index, as when it is still starting", url)
	default:
		return fmt.Errorf("%s answered for another index: %.16q, and not %.16q", url, id.Name(), v.index.Name())
	}
}

// Admit notes an answer's identity if that has a name, and checks it.
func (t *Tally) Admit(url string, id Identity) error {
	if id.Name() != "" {
		t.Note(url, id)
	}
	return t.Check(url, id)
}

// Settle returns the error of Name. While that is ErrUnsure, it first asks every URL but those that have named the index.
// ask must note what it learns, and ends by itself: it may outlast Settle, so that a slow URL still has its say.
func (t *Tally) Settle(ctx context.Context, ask func(url string)) error {
	_, err := t.Name()
	if !errors.Is(err, ErrUnsure) {
		return err
	}
	t.mu.Lock()
	unheard := slices.DeleteFunc(slices.Clone(t.urls), func(url string) bool { return t.named[url] })
	t.mu.Unlock()
	ended := make(chan struct{}, len(unheard))
	for _, url := range unheard {
		go func() {
			ask(url)
			ended <- struct{}{}
		}()
	}
	for range unheard {
		select {
		case <-ended:
		case <-ctx.Done():
		}
		if _, err = t.Name(); !errors.Is(err, ErrUnsure) {
			return err
		}
	}
	_, err = t.Name()
	return err
}
