package publisher

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"net/url"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
)

// This file decides whether a chain may go to an index. A change is saved if the folder lists the index's URL.
// Whether the same index still answers there is asked before each announce.

// surveyTimeout bounds what a change may spend on answers that it can do without.
const surveyTimeout = 5 * time.Second

// errUnlisted reports that only the index can say whether the chain is for it.
var errUnlisted = errors.New("the folder does not list this index")

// A recipient is the index of one Publisher, and what that has learnt of it.
type recipient struct {
	index Index
	// agreed is Config.ShareChain.
	agreed bool
	// listed is set once the index is in the audience of a chain that has begun.
	listed atomic.Bool

	mu sync.Mutex
	// outrun has all that chain.outrun has found. It is replaced, and never changed.
	outrun map[string]bool
}

// survey returns the temporary contexts that an index lists, if it answers soon.
func (c *chain) survey(ctx context.Context, index Index) []Context {
	timeout := surveyTimeout
	if deadline, ok := ctx.Deadline(); ok {
		timeout = min(timeout, time.Until(deadline)/4)
	}
	ctx, cancel := context.WithTimeout(ctx, timeout)
	defer cancel()
	temporaries, _ := index.temporaries(ctx, c.ID) // a sweep finds them later
	return temporaries
}

// enrol lets a change follow head, from what the folder and the user say. The caller holds
// the chain's lock, or two first runs could each take the chain for theirs.
func (c *chain) enrol(to *recipient, head cid.Cid) error {
	if to.listed.Load() {
		return nil
	}
	known, lock, err := c.lockAudience()
	if err != nil {
		return err
	}
	defer lock.Close()
	switch _, listed := known[to.index.name()]; {
	case !head.Defined(): // runs that failed have made no audience
		return c.saveAudience(audience{to.index.name(): {OwnPath: true, Unreached: true}})
	case listed:
		saved, err := c.Head() // head may be that of a write which is yet to fail
		to.listed.Store(saved.Defined())
		return err
	case to.agreed:
		known[to.index.name()] = member{OwnPath: !known.bare(), Unreached: true}
		return c.saveAudience(known)
	}
	return errUnlisted
}

// Address makes the index that answers at the recipient's URL one of the audience, unless the chain is empty. If
// the index would get what was meant for another, and the user has not agreed, it returns a *Disclosure instead.
func (c *chain) Address(ctx context.Context, to *recipient) error {
	head, err := c.Head()
	if err != nil || !head.Defined() {
		return err
	}
	known, err := c.readAudience()
	if err != nil {
		return err
	}
	index := to.index
	chain, unasked := index.reading(ctx, c.ID)
	before, listed := known[index.name()]
	replaced, doubt := before.replaced(ctx, index, chain, unasked)
	stranger := !listed || replaced
	if stranger && !to.agreed && chain.Head != head && !index.acknowledged(ctx, head) {
		d := &Disclosure{Others: slices.Sorted(maps.Keys(known)), Doubtful: listed && errors.Is(unasked, ErrNotSupported)}
		if !errors.Is(unasked, ErrNotSupported) {
			d.Unasked = unasked
		}
		return cmp.Or(c.disclose(d, chain.Head), error(d))
	}
	has := chain.Head.Defined() && c.Has(chain.Head)
	err = c.note(index, func(m *member) {
		if stranger || to.agreed && doubt != nil {
			*m = member{OwnPath: m.OwnPath || !listed && !known.bare()}
		}
		if has {
			m.Confirmed, m.Name = true, cmp.Or(chain.name, m.Name)
		}
	})
	if !stranger { // a full disk must not stop a run that has the user's word already
		return nil
	}
	return err
}

func (x Index) acknowledged(ctx context.Context, ad cid.Cid) bool {
	status, err := x.status(ctx, ad)
	return err == nil && status.Indexed
}

// admit is recognise, but first takes in an index that is new to a chain, if it may.
func (c *chain) admit(ctx context.Context, to *recipient) (member, error) {
	known, err := c.readAudience()
	if err != nil {
		return member{}, err
	}
	if _, listed := known[to.index.name()]; listed {
		m, err := c.recognise(ctx, to.index)
		if _, replaced := errors.AsType[*Disclosure](err); !replaced || !to.agreed {
			return m, err
		}
	}
	if err := c.Address(ctx, to); err != nil {
		return member{}, err
	}
	return c.recognise(ctx, to.index)
}

// recognise returns the member that an announce would go to, and fails unless the index shows that it is the same one.
// It notes the index's name, by which the server knows it, and whether it has the chain.
func (c *chain) recognise(ctx context.Context, index Index) (member, error) {
	known, err := c.readAudience()
	if err != nil {
		return member{}, err
	}
	m := known[index.name()]
	chain, unasked := index.reading(ctx, c.ID)
	replaced, err := m.replaced(ctx, index, chain, unasked)
	if replaced {
		err = &Disclosure{Doubtful: errors.Is(unasked, ErrNotSupported)}
	}
	_, silent := errors.AsType[*url.Error](unasked)
	if err == nil && (m.Unreached && !silent || m.Name == "" && chain.name != "" || !m.Confirmed && chain.Head.Defined()) {
		learn := func(m *member) {
			m.Name, m.Confirmed, m.Unreached = cmp.Or(m.Name, chain.name), m.Confirmed || chain.Head.Defined(), false
		}
		if c.note(index, learn) == nil { // or else the next call tries again
			learn(&m)
		}
	}
	return m, cmp.Or(context.Cause(ctx), err)
}
