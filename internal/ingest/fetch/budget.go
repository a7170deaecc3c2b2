package fetch

import (
	"context"
	"net/http"
	"slices"
	"sync"

	"github.com/hushdex/hushdex/internal/ingest/delay"
)

const (
	// A body of up to smallBody needs no place: a client has few requests at once, apart from those in budget.fallbacks.
	smallBody = 64 << 10
	// usualBody holds the usual chunk in either codec.
	usualBody = 2 << 20
	// A block of up to smallTree is decoded in a few milliseconds and megabytes, whatever it holds.
	smallTree = 16 << 10
)

// A budget bounds the memory that all of a Network's clients take to fetch and decode, at about 1 GiB.
// A task takes from these pools only in their order, so none can wait for another that waits for it.
type budget struct {
	// fallbacks are requests to addresses other than the one asked first, of about 128 KiB each.
	fallbacks pool
	// A body keeps its place until it is decoded. One from a stranger first needs a place among the strangers',
	// which are fewer: whoever announces an address chooses the publisher whose share it uses.
	strangersUsual, usualBodies, strangersLarge, largeBodies pool
	// trees are runs of a general decoder, which can take 200 times the size of its block.
	trees pool
}

func newBudget() *budget {
	return &budget{
		fallbacks: pool{free: 1024}, trees: pool{free: 2},
		strangersUsual: pool{free: 32}, usualBodies: pool{free: 96}, strangersLarge: pool{free: 4}, largeBodies: pool{free: 16},
	}
}

// A pool shares places among clients. One gets no more once it holds as many as are free, so some are left for the next.
// Of those that wait, the one that holds fewest goes first.
type pool struct {
	mu      sync.Mutex
	free    int
	held    map[*Client]int
	waiting []*claim
}

type claim struct {
	by      *Client
	granted chan struct{}
}

// take waits for a place, which release gives back.
func (p *pool) take(ctx context.Context, by *Client) (release func(), err error) {
	mine := &claim{by, make(chan struct{})}
	p.change(func() { p.waiting = append(p.waiting, mine) })
	release = sync.OnceFunc(func() {
		p.change(func() {
			if i := slices.Index(p.waiting, mine); i >= 0 {
				p.waiting = slices.Delete(p.waiting, i, i+1)
				return
			}
			p.free++
			if p.held[by]--; p.held[by] == 0 {
				delete(p.held, by)
			}
		})
	})
	defer delay.OnIndex(ctx)()
	select {
	case <-mine.granted:
		return release, nil
	case <-ctx.Done():
		release()
		return nil, failure(errNoRoom, ctx.Err())
	}
}

// change runs f, and then grants what can be.
func (p *pool) change(f func()) {
	p.mu.Lock()
	defer p.mu.Unlock()
	if p.held == nil {
		p.held = map[*Client]int{}
	}
	for f(); p.free > 0 && len(p.waiting) > 0; {
		next := slices.MinFunc(p.waiting, func(a, b *claim) int { return p.held[a.by] - p.held[b.by] })
		if p.held[next.by] >= p.free {
			return
		}
		p.waiting = slices.DeleteFunc(p.waiting, func(c *claim) bool { return c == next })
		p.free--
		p.held[next.by]++
		close(next.granted)
	}
}

// A room is one body's places in the budget.
type room struct {
	client   *Client
	releases []func()
}

// take adds a place from p.
func (r *room) take(ctx context.Context, p *pool) error {
	release, err := p.take(ctx, r.client)
	if err == nil {
		r.releases = append(r.releases, release)
	}
	return err
}

// release may be called more than once, also at the same time.
func (r *room) release() {
	for _, release := range r.releases {
		release()
	}
}

// A body is an answer, which holds its room until it is released.
type body struct {
	data   []byte
	header http.Header
	room
}

// forTree makes room to give b to a general decoder.
func (b *body) forTree(ctx context.Context) error {
	if len(b.data) <= smallTree {
		return nil
	}
	return b.take(ctx, &b.client.network.budget.trees)
}
