package publisher

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"github.com/gofrs/flock"
	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

// An index reads a chain from its start, so it gets whatever was published to any other. The
// audience is the indexes that the user means a chain for, by URL. Folders of earlier releases name none.
type audience map[string]member

type member struct {
	// Confirmed is set once the index has shown that it has the chain. If it later knows no such publisher,
	// another index has its URL, unless it gives the same Name: it has then deleted the provider.
	Confirmed bool   `json:"confirmed"`
	Name      string `json:"name,omitzero"`
	// Settled is the last head up to which all was in force there, with no replacement under way.
	Settled cid.Cid `json:"settled,omitzero"`
	// OwnPath is set if the index is sent to a path of its own, so that it never takes the chain of another folder
	// that is served at the same URL. In folders of earlier releases it is unset, since their indexes know the bare URL.
	OwnPath bool `json:"own_path,omitzero"`
}

const audienceFile = "indexes.json"

// A storedMember has the CRC-32 of the member's JSON, unless release 949f21bb or an earlier one wrote it.
// A URL needs none: damage to it leaves its index outside the audience.
type storedMember struct {
	member
	Checksum *uint32 `json:"checksum"`
}

func (m member) checksum() uint32 {
	data, _ := json.Marshal(m) // every field can be encoded
	return crc32.ChecksumIEEE(data)
}

// name leaves out what does not tell one index from another, and any password.
func (x Index) name() string {
	return (&url.URL{Scheme: x.URL.Scheme, Host: strings.ToLower(x.URL.Host), Path: strings.TrimRight(x.URL.Path, "/")}).String()
}

// Address makes index one of the chain's audience, and then calls change. Unless the user has
// agreed, it does neither and returns a *Disclosure if the index would get what was meant for another.
func (c *chain) Address(ctx context.Context, index Index, agreed bool, change func() error) error {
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
		if err := c.saveAudience(audience{index.name(): {OwnPath: true}}); err != nil {
			return err
		}
		return change()
	}

	chain, unasked := index.reading(ctx, c.ID)
	seen := chain.Head
	before, listed := known[index.name()]
	replaced, doubt := before.replaced(ctx, index, chain, unasked)
	if (!listed || replaced) && !agreed && seen != head && !index.acknowledged(ctx, head) {
		d := &Disclosure{Others: slices.Sorted(maps.Keys(known)), Doubtful: listed && errors.Is(unasked, ErrNotSupported)}
		if !errors.Is(unasked, ErrNotSupported) {
			d.Unasked = unasked
		}
		if err := c.disclose(d, seen); err != nil {
			return err
		}
		return d
	}
	entry := before
	if !listed || replaced || agreed && doubt != nil {
		entry = member{OwnPath: before.OwnPath || !listed && !known.bare()}
	}
	if seen.Defined() && c.Has(seen) {
		entry.Confirmed, entry.Name = true, cmp.Or(chain.name, entry.Name)
	}
	if known[index.name()] = entry; !listed || entry != before {
		// A full disk must not stop a run that has the user's word already.
		if err := c.saveAudience(known); err != nil && (!listed || replaced) {
			return err
		}
	}
	if err := lock.Unlock(); err != nil {
		return err
	}
	return change()
}

// replaced reports whether another index has taken the member's URL, from what reading returned. It fails if that cannot be told.
func (m member) replaced(ctx context.Context, index Index, chain reading, unasked error) (bool, error) {
	switch {
	case m.Confirmed && errors.Is(unasked, ErrNotSupported): // the member could answer that
		return true, nil
	case m.Confirmed:
		return unasked == nil && !chain.known && !m.deleted(chain), unasked
	case !m.Settled.Defined():
		return false, nil
	}
	// Other indexers tell only of advertisements.
	status, err := index.status(ctx, m.Settled)
	if errors.Is(err, ErrNotSupported) {
		return true, nil
	}
	return err == nil && !status.Indexed, err
}

func (m member) deleted(chain reading) bool {
	return !chain.known && m.Name != "" && m.Name == chain.name
}

// DeletedBy reports whether an index that has had the chain says that it has it no more, and so needs an announce.
func (c *chain) DeletedBy(ctx context.Context, index Index) bool {
	known, _ := c.readAudience() // the caller asks again, also if the index fails
	chain, _ := index.reading(ctx, c.ID)
	return known[index.name()].deleted(chain)
}

// admit returns the member that an announce would go to. Address lets a change be saved while the index cannot
// be asked, but nothing may be announced until it has shown that it is the same one.
func (c *chain) admit(ctx context.Context, index Index) (member, error) {
	known, err := c.readAudience()
	if err != nil {
		return member{}, err
	}
	m := known[index.name()]
	chain, unasked := index.reading(ctx, c.ID)
	replaced, err := m.replaced(ctx, index, chain, unasked)
	if replaced {
		err = &Disclosure{}
	}
	if err == nil && chain.name != "" && chain.name != m.Name {
		_ = c.note(index, func(m *member) { m.Name = chain.name }) // observe tries again
	}
	return m, cmp.Or(context.Cause(ctx), err)
}

// confirm notes that the index has the chain, and reports whether it has. Until then it notes the index's name, by which the server knows it.
func (c *chain) confirm(ctx context.Context, index Index) bool {
	seen, _ := index.reading(ctx, c.ID) // the caller tries again
	if seen.Head.Defined() {
		return c.note(index, func(m *member) { m.Confirmed, m.Name = true, seen.name }) == nil
	} else if seen.name != "" {
		_ = c.note(index, func(m *member) { m.Name = seen.name })
	}
	return false
}

// note amends what the folder knows of an index.
func (c *chain) note(index Index, amend func(*member)) error {
	known, lock, err := c.lockAudience()
	if err != nil {
		return err
	}
	defer lock.Close()
	before := known[index.name()]
	entry := before
	if amend(&entry); entry == before {
		return nil
	}
	known[index.name()] = entry
	return c.saveAudience(known)
}

// anySettled returns an advertisement at which no replacement was under way, or cid.Undef.
func (c *chain) anySettled() cid.Cid {
	known, _ := c.readAudience() // without it, the whole chain is read
	for _, m := range known {
		if m.Settled.Defined() {
			return m.Settled
		}
	}
	return cid.Undef
}

// bare reports whether an index may look for the chain at the URL itself.
func (a audience) bare() bool {
	return len(a) == 0 || slices.ContainsFunc(slices.Collect(maps.Values(a)), func(m member) bool { return !m.OwnPath })
}

// serves reports whether the head is for whoever asks under a path, which may be empty.
func (a audience) serves(path string) bool {
	for name := range a {
		if path == tag([]byte(name)) {
			return true
		}
	}
	return path == "" && a.bare()
}

// includes reports whether a member has given this name.
func (a audience) includes(name string) bool {
	return slices.ContainsFunc(slices.Collect(maps.Values(a)), func(m member) bool { return m.Name == name })
}

// askingUnder returns the names that the indexes which were sent to a path have given.
func (a audience) askingUnder(path string) (names []string) {
	for url, m := range a {
		if m.Name != "" && (m.OwnPath && path == tag([]byte(url)) || !m.OwnPath && path == "") {
			names = append(names, m.Name)
		}
	}
	slices.Sort(names)
	return slices.Compact(names)
}

// PathFor returns the path under the publisher's URL at which an index of the audience is to fetch the chain. It may be empty.
func (c *chain) PathFor(index Index) (string, error) {
	known, err := c.readAudience()
	if err != nil || !known[index.name()].OwnPath {
		return "", err
	}
	return tag([]byte(index.name())), nil
}

func (x Index) acknowledged(ctx context.Context, ad cid.Cid) bool {
	status, err := x.status(ctx, ad)
	return err == nil && status.Indexed
}

func (c *chain) lockAudience() (audience, *flock.Flock, error) {
	lock := flock.New(filepath.Join(c.dir, audienceFile+".lock"))
	if err := lock.Lock(); err != nil {
		return nil, nil, err
	}
	stored, err := c.readAudience()
	if err != nil {
		lock.Close()
		return nil, nil, err
	}
	return stored, lock, nil
}

func (c *chain) readAudience() (audience, error) {
	path := filepath.Join(c.dir, audienceFile)
	var stored map[string]storedMember
	data, err := os.ReadFile(path)
	if err == nil {
		err = json.Unmarshal(data, &stored)
	}
	known := audience{}
	for url, m := range stored {
		if known[url] = m.member; m.Checksum != nil && *m.Checksum != m.checksum() {
			err = errors.New("it does not match its checksum")
		}
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s, which may be deleted: %w", path, err)
	}
	return known, nil
}

func (c *chain) saveAudience(a audience) error {
	stored := map[string]storedMember{}
	for url, m := range a {
		stored[url] = storedMember{m, new(m.checksum())}
	}
	data, err := json.Marshal(stored)
	if err != nil {
		return err
	}
	return wal.WriteFile(filepath.Join(c.dir, audienceFile), append(data, '\n'))
}
