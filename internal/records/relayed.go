package records

import (
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// ErrOutOfStep means that no version of the copy lies in an answer's span. It must cause no fetch, and no other request.
var ErrOutOfStep = errors.New("the copy of the records is out of date, since its updates are not getting through")

// keptVersions is how many a copy keeps. They are about a second apart, and share all that has not changed.
// The older ones serve the answers of a server that is a little behind the one which gave the newest.
const keptVersions = 6

// Recent is the versions that a copy keeps, the newest first. It is replaced, and never changed.
type Recent []*Version

// with returns the list once v is the newest. A version that lacks pages is superseded.
func (r Recent) with(v *Version) Recent {
	if len(r) > 0 && !r[0].complete {
		r = r[1:]
	}
	return slices.Concat(Recent{v}, r[:min(len(r), keptVersions-1)])
}

// NewRelayedCopy is NewCopy for a reader behind a relay, whose lookups cannot say what it holds.
func NewRelayedCopy(maxSize int) *Copy {
	c := NewCopy(maxSize)
	c.relayed, c.downloaded = true, make(chan struct{})
	return c
}

// pause returns the time between an update and the next request. Through a relay it is random: if it were not, the index could
// see how long the update took over the reader's link, and so whether a large answer to some lookup was on that link too.
func (c *Copy) pause() time.Duration {
	if c.relayed {
		return pollEvery/2 + rand.N(pollEvery)
	}
	return pollEvery
}

// HoldsAll reports whether a relayed copy has had two complete versions. By the second, every server has reached the first.
func (c *Copy) HoldsAll() bool {
	r := c.Recent()
	return len(r) > 1 && r[0].complete
}

// Downloaded is closed once a relayed copy has first taken all that fits.
func (c *Copy) Downloaded() <-chan struct{} { return c.downloaded }

// Within returns a version whose mark lies in a span: the newest complete one, or else the newest. It looks among these and
// those that a lookup began with. On a narrow link, the copy may have left the span before the answer is through.
func (r Recent) Within(s lookup.Span, earlier Recent) (newest *Version, _ error) {
	for _, versions := range [...]Recent{r, earlier} {
		for _, v := range versions {
			if within := s.Contains(v.held.Mark); within && v.complete {
				return v, nil
			} else if within && newest == nil {
				newest = v
			}
		}
	}
	if newest == nil {
		return nil, ErrOutOfStep
	}
	return newest, nil
}

// Follows reports whether a request is from a copy that has all of some version, and so needs no more than has changed since.
func Follows(request []byte, version *lookup.Held) bool {
	q, err := parseRequest(request)
	return err == nil && q.held.Includes(version)
}

// Recent returns the versions that the copy keeps now.
func (c *Copy) Recent() Recent {
	if r := c.versions.Load(); r != nil {
		return *r
	}
	return nil
}
