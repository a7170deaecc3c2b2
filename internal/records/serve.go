package records

import (
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

var (
	// ErrBadRequest marks a request that cannot be read.
	ErrBadRequest = errors.New("bad request for records")
	// ErrNoVersion means that a server has no version of the records to give yet.
	ErrNoVersion = errors.New("this server does not have the records yet")
)

// A Source is one version of all the records. A *replica.Records is one.
type Source interface {
	Held() lookup.Held
	Knows(lookup.Mark) bool
	Changed(since index.Position) (contexts []index.Generation, providers []index.ProviderNumber, known bool)
	Contexts(after index.Generation, limit int) ([]index.Context, error)
	Provider(index.ProviderNumber) (p index.Provider, found bool)
}

// Respond appends the response to a request, of MaxResponseSize at most. A response stays true for ever,
// so it needs no lease. The errors are ErrBadRequest, ErrNoVersion and those of the source.
func Respond(dst []byte, source Source, body []byte) ([]byte, error) {
	q, err := parseRequest(body)
	if err != nil {
		return dst, fmt.Errorf("%w: %w", ErrBadRequest, err)
	}
	all := source.Held()
	if all.Mark == (lookup.Mark{}) {
		return dst, ErrNoVersion
	}
	u := update{mark: all.Mark, lastProvider: q.held.Providers, end: q.from}
	switch mark := q.held.Mark; {
	case mark == lookup.Mark{}:
	case mark.Cluster == all.Mark.Cluster && mark.Position > all.Mark.Position:
		u.status = readerAhead
	case !source.Knows(mark):
		u.status = unknownMark
	default:
		err = u.addChanges(source, &q.held)
	}
	if err == nil && u.status == updated {
		err = u.addPage(source, &all, int(min(q.room, pageSize)))
	}
	if err != nil {
		return dst, err
	}
	return u.append(dst), nil
}

// addChanges adds the present state of each held record that has changed.
func (u *update) addChanges(source Source, held *lookup.Held) error {
	contexts, providers, known := source.Changed(held.Mark.Position)
	room := maxChangesSize
	for _, n := range providers {
		if n <= held.Providers && room >= 0 {
			p, _ := source.Provider(n)
			u.providers, room = append(u.providers, index.Provider{Number: n, Sealed: p.Sealed}), room-recordOverhead-len(p.Sealed)
		}
	}
	for _, g := range contexts {
		if !held.HasContext(g) || room < 0 {
			continue
		}
		next, err := source.Contexts(g-1, 1)
		if err != nil {
			return err
		}
		c := index.Context{Generation: g}
		if len(next) > 0 && next[0].Generation == g {
			c = next[0]
		}
		u.contexts, room = append(u.contexts, c), room-recordOverhead-len(c.Sealed)
	}
	if !known || room < 0 {
		u.status = unknownMark
	}
	return nil
}

// pageStep is how many records are read at a time.
const pageStep = 256

// addPage adds the records that follow the reader's, providers first, for as long as they fit.
func (u *update) addPage(source Source, all *lookup.Held, room int) error {
	for ; u.lastProvider < all.Providers; u.lastProvider++ {
		if p, found := source.Provider(u.lastProvider + 1); found {
			room -= recordOverhead + len(p.Sealed)
			if room < 0 {
				return nil
			}
			u.providers = append(u.providers, p)
		}
	}
	for u.end < all.Contexts[0].End {
		contexts, err := source.Contexts(max(u.end, 1)-1, pageStep)
		if err != nil {
			return err
		}
		for _, c := range contexts {
			room -= recordOverhead + len(c.Sealed)
			if room < 0 {
				return nil
			}
			u.contexts, u.end = append(u.contexts, c), c.Generation+1
		}
		if len(contexts) < pageStep {
			u.end = all.Contexts[0].End
		}
	}
	u.complete = true
	return nil
}
