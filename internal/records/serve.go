package records

import (
	"cmp"
	"errors"
	"fmt"
	"slices"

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
	// These return the position of a record's last change, or 0 if it is gone.
	ContextChanged(index.Generation) index.Position
	ProviderChanged(index.ProviderNumber) index.Position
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
	if err == nil && u.status == updated && u.mark == all.Mark {
		err = u.addPage(source, &all, int(min(q.room, pageSize)))
	}
	if err != nil {
		return dst, err
	}
	return u.append(dst), nil
}

// A change is one of an update's records, whose bytes are still to be read.
type change struct {
	at       index.Position
	provider *index.Provider
	context  *index.Context
}

// addChanges adds the present state of each held record that has changed. If that is too much, it brings the reader only as
// far as fits, and lists those that changed later as gone. No answer names them for that mark, and the next update has them.
func (u *update) addChanges(source Source, held *lookup.Held) error {
	contexts, providers, known := source.Changed(held.Mark.Position)
	for _, n := range providers {
		if n <= held.Providers {
			u.providers = append(u.providers, index.Provider{Number: n})
		}
	}
	for _, g := range contexts {
		if held.HasContext(g) {
			u.contexts = append(u.contexts, index.Context{Generation: g})
		}
	}
	changes := make([]change, 0, len(u.providers)+len(u.contexts))
	for i := range u.providers {
		changes = append(changes, change{at: source.ProviderChanged(u.providers[i].Number), provider: &u.providers[i]})
	}
	for i := range u.contexts {
		changes = append(changes, change{at: source.ContextChanged(u.contexts[i].Generation), context: &u.contexts[i]})
	}
	slices.SortFunc(changes, func(a, b change) int { return cmp.Compare(a.at, b.at) })
	room := maxChangesSize - goneSize*len(changes)
	for i := 0; known && room >= 0 && i < len(changes); i++ {
		size, err := changes[i].read(source)
		if err != nil {
			return err
		}
		if room -= size; room < 0 && changes[i].at > held.Mark.Position+1 {
			u.mark.Position = changes[i].at - 1
			for ; i >= 0 && changes[i].at > u.mark.Position; i-- {
				changes[i].unread()
			}
			return nil
		}
	}
	if !known || room < 0 {
		u.status = unknownMark
	}
	return nil
}

// read fills in the record unless it is gone, and returns what that adds to the update.
func (c change) read(source Source) (size int, err error) {
	switch {
	case c.at == 0:
		return 0, nil
	case c.provider != nil:
		p, _ := source.Provider(c.provider.Number)
		c.provider.Sealed = p.Sealed
		return recordOverhead + len(p.Sealed), nil
	}
	list, err := source.Contexts(c.context.Generation-1, 1)
	if err != nil {
		return 0, err
	}
	*c.context = list[0]
	return recordOverhead + len(c.context.Sealed), nil
}

func (c change) unread() {
	if c.provider != nil {
		c.provider.Sealed = nil
	} else {
		c.context.Sealed = nil
	}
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
