package client

import (
	"errors"
	"fmt"
	"strconv"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// A cluster is the one that serves the client's index, as a layout has described it. A reindex brings another.
type cluster struct {
	id string
	// header is the lookup.ClusterHeader of that layout, which each of its answers has too.
	header string
	// positions is set if it speaks protocol 4. number is then its ID in a lookup.Mark.
	positions bool
	number    uint64
	// providers is set if it speaks protocol 6.
	providers bool
}

func clusterOf(layout fetchedLayout) *cluster {
	number, err := strconv.ParseUint(layout.Cluster, 16, 64)
	speaks := func(p lookup.Protocol) bool { return err == nil && layout.Protocol >= p }
	return &cluster{id: layout.Cluster, header: layout.header, positions: speaks(lookup.Protocol4), number: number, providers: speaks(lookup.Protocol6)}
}

// admit returns an error for an answer of any other cluster than the layout's, as from an address that has changed hands.
func (c *Client) admit(url string, from lookup.Identity) error {
	if from.Cluster == c.cluster.Load().header {
		return nil
	}
	err := c.tally.Admit(url, from)
	if c.askGivenURLs(); err == nil {
		err = fmt.Errorf("%s answered for another cluster of the index, as after a reindex", url)
	}
	return asLookupError(err)
}

// noteStream takes what a stream's opening says, although the stream may never be used.
func (c *Client) noteStream(url string, from lookup.Identity) { _ = c.tally.Admit(url, from) }

// stopped returns ErrMixedIndexes once the client's URLs have named two indexes, or a local copy and its index, and otherwise nil.
func (c *Client) stopped() error {
	if _, err := c.tally.Name(); errors.Is(err, ErrMixedIndexes) {
		return err
	}
	return c.mixedSources()
}

// asLookupError takes a tally's error, or nil. All but ErrMixedIndexes may pass.
func asLookupError(err error) error {
	if err == nil || errors.Is(err, ErrMixedIndexes) {
		return err
	}
	return fmt.Errorf("%w: %w", ErrUnavailable, err)
}
