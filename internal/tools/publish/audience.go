package publish

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"
	"github.com/ipfs/go-cid"
)

// An index reads a chain from its start, so it gets whatever was published to any other. The
// audience is the indexes that the user means a chain for, by URL. Folders of earlier releases name none.
type audience map[string]member

type member struct {
	// Confirmed is set once the index has shown that it has the chain. If it later knows no such publisher, another index has its URL.
	Confirmed bool `json:"confirmed"`
}

const audienceFile = "indexes.json"

// A Disclosure is the error of a run that would give an index advertisements that were not meant for it.
type Disclosure struct {
	// Others are the URLs of the indexes that the chain is known to have been meant for.
	Others []string
	// Contexts and Addrs are what those advertisements name, newest first.
	Contexts []DisclosedContext
	Addrs    []string
	// Unasked is why the index could not say what it has already, if it could not.
	Unasked error
}

// A DisclosedContext is a context that would go along. A withdrawn one is not listed there, but its hashes can be fetched.
type DisclosedContext struct {
	ID        []byte
	Withdrawn bool
}

func (*Disclosure) Error() string {
	return "the chain holds advertisements that were not meant for this index"
}

// name leaves out what does not tell one index from another, and any password.
func (x Index) name() string {
	return (&url.URL{Scheme: x.URL.Scheme, Host: strings.ToLower(x.URL.Host), Path: strings.TrimRight(x.URL.Path, "/")}).String()
}

// Address makes index one of the chain's audience, and then calls change. Unless the user has
// agreed, it does neither and returns a *Disclosure if the index would get what was meant for another.
func (c *Chain) Address(ctx context.Context, index Index, agreed bool, change func() error) error {
	known, lock, err := c.lockAudience()
	if err != nil {
		return err
	}
	defer lock.Close()
	head, err := c.Head()
	if err != nil {
		return err
	}
	if !head.Defined() {
		// Runs that failed have made no audience. The lock is kept, or two first runs could each take the chain for theirs.
		if err := c.saveAudience(audience{index.name(): {}}); err != nil {
			return err
		}
		return change()
	}

	seen, follows, unasked := index.follows(ctx, c.ID)
	holds := seen.Defined() && c.Has(seen)
	entry, listed := known[index.name()]
	if replaced := entry.Confirmed && unasked == nil && !follows; (!listed || replaced) && !agreed && seen != head && !index.acknowledged(ctx, head) {
		d := &Disclosure{Others: slices.Sorted(maps.Keys(known))}
		if !errors.Is(unasked, ErrNotSupported) {
			d.Unasked = unasked
		}
		if err := c.disclose(d, seen); err != nil {
			return err
		}
		return d
	}
	known[index.name()] = member{Confirmed: holds || entry.Confirmed && (follows || unasked != nil)}
	if err := errors.Join(c.saveAudience(known), lock.Unlock()); err != nil {
		return err
	}
	return change()
}

// Confirm notes that an index has acknowledged the chain, if it is one that can say which chains it has.
func (c *Chain) Confirm(ctx context.Context, index Index) error {
	if seen, _ := index.Head(ctx, c.ID); !seen.Defined() {
		return nil
	}
	known, lock, err := c.lockAudience()
	if err != nil {
		return err
	}
	defer lock.Close()
	known[index.name()] = member{Confirmed: true}
	return c.saveAudience(known)
}

func (x Index) acknowledged(ctx context.Context, ad cid.Cid) bool {
	var status Status
	return x.get(ctx, &status, nil, "sync/status/ad", ad.String()) == nil && status.Indexed
}

// disclose fills in what the advertisements after seen name.
func (c *Chain) disclose(d *Disclosure, seen cid.Cid) error {
	named := map[string]bool{}
	for ad, err := range c.advertisements() {
		if err != nil || ad.CID == seen {
			return err
		}
		if id := string(ad.ContextID); id != "" && !named[id] && (!ad.Remove || !strings.HasPrefix(id, temporaryPrefix)) {
			d.Contexts = append(d.Contexts, DisclosedContext{ad.ContextID, ad.Remove})
		}
		named[string(ad.ContextID)] = true
		for _, addr := range ad.Addrs {
			if !slices.Contains(d.Addrs, addr.String()) {
				d.Addrs = append(d.Addrs, addr.String())
			}
		}
	}
	return nil
}

func (c *Chain) lockAudience() (audience, *flock.Flock, error) {
	path := filepath.Join(c.dir, audienceFile)
	lock := flock.New(path + ".lock")
	if err := lock.Lock(); err != nil {
		return nil, nil, err
	}
	var stored audience
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		lock.Close()
		return nil, nil, fmt.Errorf("%s, which may be deleted: %w", path, err)
	}
	if stored == nil {
		stored = audience{}
	}
	return stored, lock, nil
}

func (c *Chain) saveAudience(a audience) error {
	data, err := json.Marshal(a)
	if err != nil {
		return err
	}
	return writeFile(filepath.Join(c.dir, audienceFile), append(data, '\n'))
}
