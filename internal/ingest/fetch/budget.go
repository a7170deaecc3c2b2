package fetch

import (
	"context"
	"net/http"

	shares "github.com/hushdex/hushdex/internal/ingest/budget"
)

const (
	// A body of up to smallBody needs only its place in budget.requests.
	smallBody = 64 << 10
	// usualBody holds the usual chunk in either codec.
	usualBody = 2 << 20
	// A block of up to smallTree is decoded in a few milliseconds and megabytes, whatever it holds.
	smallTree = 16 << 10
	// fullShare is the share of memory with which a worker has all the places for bodies. They then take up to 1 GiB.
	fullShare = 128 << 20
)

// A budget bounds the connections and the memory that all of a Network's clients take to fetch and decode.
// A task takes from these pools only in their order, so none can wait for another that waits for it.
type budget struct {
	// fallbacks are requests to addresses other than the one asked first, of about 128 KiB each.
	fallbacks pool
	// requests are all that a caller waits for. One to an address that has left the last unanswered first needs a place among
	// the unanswered, which are fewer. So publishers that hang leave connections for the others.
	unanswered, requests pool
	// secondTries are fewer too. An address does not count as unanswered until its second try has failed or lost its place.
	secondTries secondTries
	// A body keeps its place until it is decoded. One from a stranger first needs a place among the strangers',
	// which are fewer: whoever announces an address chooses the publisher whose share it uses.
	strangersUsual, usualBodies, strangersLarge, largeBodies pool
	// trees are runs of a general decoder, which can take 200 times the size of its block.
	trees pool
}

func newBudget(b shares.Budget) *budget {
	scaled := func(places int) pool { return pool{free: max(places*(min(b.Share, fullShare)>>20)/(fullShare>>20), 1)} }
	return &budget{
		fallbacks: pool{free: min(b.Connections/4, 1024)}, requests: pool{free: b.Connections},
		unanswered: pool{free: b.Connections * 3 / 8}, secondTries: secondTries{places: b.Connections / 4},
		strangersUsual: scaled(32), usualBodies: scaled(96), strangersLarge: scaled(4), largeBodies: scaled(16), trees: scaled(2),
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
