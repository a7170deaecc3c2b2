package publisher

import (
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
	// Confirmed is set once the index has shown that it has the chain. Another index has its URL
	// if it gives another Name or, where there are no names, if it knows no such publisher.
	Confirmed bool   `json:"confirmed"`
	Name      string `json:"name,omitzero"`
	// Settled is the last head up to which all was in force there, with no replacement under way.
	Settled cid.Cid `json:"settled,omitzero"`
	// OwnPath is set if the index is sent to a path of its own, so that it never takes the chain of another folder
	// that is served at the same URL. In folders of earlier releases it is unset, since their indexes know the bare URL.
	OwnPath bool `json:"own_path,omitzero"`
	// Unreached is set until something answers at the URL. No announce can have got there.
	Unreached bool `json:"unreached,omitzero"`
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

// replaced reports whether another index has taken the member's URL, from what reading returned. It fails if that cannot be told.
func (m member) replaced(ctx context.Context, index Index, chain reading, unasked error) (bool, error) {
	switch answers := m.Confirmed || m.Name != ""; {
	case answers && errors.Is(unasked, ErrNotSupported):
		return true, nil
	case m.Name != "" && chain.name != "":
		return m.Name != chain.name, nil
	case answers:
		return unasked == nil && !chain.known, unasked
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

// note amends what the folder knows of an index.
func (c *chain) note(index Index, amend func(*member)) error {
	known, lock, err := c.lockAudience()
	if err != nil {
		return err
	}
	defer lock.Close()
	before, listed := known[index.name()]
	entry := before
	if amend(&entry); listed && entry == before {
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
	head, unread := c.Head()
	if err = errors.Join(err, unread); err != nil || head.Defined() && !known[index.name()].OwnPath {
		return "", err
	}
	return tag([]byte(index.name())), nil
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
