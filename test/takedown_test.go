package test

import (
	"errors"
	"fmt"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// expectDenied fails the test unless that is each client's first answer for each hash.
func (r *reader) expectDenied(hashes ...multihash.Multihash) {
	r.t.Helper()
	for _, hash := range hashes {
		for i, c := range r.clients {
			localtest.Eventually(r.t, func() error {
				records, err := c.Find(r.t.Context(), hash)
				if errors.Is(err, client.ErrUnavailable) || errors.Is(err, client.ErrOverloaded) {
					return err
				} else if !errors.Is(err, client.ErrDenied) {
					r.t.Fatalf("client %d got %d records and %v", i, len(records), err)
				}
				return nil
			})
		}
	}
}

func TestATakedown(t *testing.T) {
	t.Parallel()
	c, files := localtest.Start(t, local.Options{Nodes: 3, Fronts: 1, Format: index.IPNI}), t.TempDir()
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes, later := p.hashes(20), p.hashes(1)[0] // so few are all in one bucket
	p.add("c", "m", hashes)
	p.publish()
	urls := append(c.URLs(auth.Node), c.URLs(local.Front)...)
	r := newReader(t, urls)
	r.add(c.URLs(local.Front), client.Options{RecordsBytes: 1 << 20})
	r.add(urls, client.Options{AllContexts: true})
	r.add(nil, client.Options{Relay: startRelay(t, c.URLs(local.Front)...), Pin: pinOf(t, c)})
	content := func(code int, want string, args ...string) {
		t.Helper()
		ends(t, code, want, append(append([]string{"content"}, args...), "--dir", c.Dir)...)
	}

	content(2, "is a path", "deny", "/ipfs/"+cidOf(hashes[2])+"/photo.jpg")
	content(2, "is a peer ID", "deny", p.id.String())
	content(0, "Denied: 1", "deny", cidOf(hashes[0]), "--reason", "notice 1042")
	r.expectDenied(hashes[0])
	r.expect(hashes[1:], p.record("c", "m"))
	backup, list := filepath.Join(files, "backup"), filepath.Join(files, "list.deny")
	succeed(t, "catalog", "backup", backup, "--dir", c.Dir)

	check(os.WriteFile(list, fmt.Appendf(nil, "version: 1\r\n---\r\n/ipfs/%s/*\r\n/ipfs/%s\r\n/ipfs/%s/photo.jpg\r\n/ipns/bad.example\r\n",
		hashes[1].B58String(), cidOf(later), cidOf(hashes[2])), 0o600))
	content(2, "2 of the rules were not applied", "deny", "--file", list)
	content(0, "cannot apply 2 of the rules", "deny", "--file", list, "--accept-partial")
	p.add("later", "m", []multihash.Multihash{later})
	p.publish()
	r.expectDenied(hashes[0], hashes[1], later)
	r.expect(hashes[2:], p.record("c", "m"))

	gateway, second := startGateway(t, c), seal.ContentHash(later).Second()
	stock := "/encrypted/multihash/" + multihash.Multihash(must(multihash.Encode(second[:], multihash.DBL_SHA2_256))).B58String()
	for _, url := range []string{gateway + "/routing/v1/providers/" + cidOf(later), gateway + "/cid/" + cidOf(later), urls[0] + stock, urls[3] + stock} {
		if got := getAnswer(t, url); got.StatusCode != http.StatusGone {
			t.Errorf("%s: %s", url, got.Status)
		}
	}
	if err := hushdexFind(t, "--index", urls[0], "--json", cidOf(later)).differs(2, `"reason":"denied"`); err != nil {
		t.Error(err)
	}
	content(0, cidOf(hashes[0])+`\t20\S+\tnotice 1042\n`, "list")
	content(0, "Allowed: 1", "allow", cidOf(hashes[1]))
	r.expect(hashes[1:], p.record("c", "m"))
	content(0, "Denied: 1", "deny", cidOf(hashes[3]))
	content(2, "no denial of 1 of the CIDs, such as "+cidOf(hashes[2]), "allow", cidOf(hashes[2]), cidOf(hashes[3]))
	r.expect(hashes[1:], p.record("c", "m"))
	content(2, "nothing was changed", "allow", cidOf(hashes[2]))
	content(0, "Allowed: 2", "allow", cidOf(hashes[1]), cidOf(hashes[3]))
	content(0, "2 are now", "allow", cidOf(hashes[2]), "--accept-partial")

	t.Log("all is lost but the older backup and the file of orders")
	destroy(c.Processes...)
	succeed(t, "catalog", "restore", "--nodes-stopped", backup, "--dir", c.Role(auth.Catalog)[0].Dir, "--reindex", "--same-index", "--keep", filepath.Join(c.Credentials(), "admin", "orders"))
	for _, process := range c.Processes {
		check(process.Start())
	}
	localtest.Eventually(t, func() error {
		return hushdex(t, "catalog", "open", "--reason", "drill", "--dir", c.Dir).differs(0, "is open")
	})
	r.expectDenied(hashes[0], later)
	r.expect(hashes[1:], p.record("c", "m"))
	content(0, "1 are now", "allow", cidOf(later))
	r.expect([]multihash.Multihash{later}, p.record("later", "m"))
	succeed(t, "provider", "deny", p.id.String(), "--reason", "spam", "--dir", c.Dir)
	ends(t, 0, "notice 1042 +content deny "+cidOf(hashes[0])+".*drill +catalog open\n.*content allow.*spam +provider deny "+p.id.String(),
		"catalog", "history", "--dir", c.Dir)
}

// The takedown must not wait for the folder, but a script must learn that a restore would undo it.
func TestATakedownThatCannotBeSavedTakesEffectAndFails(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	hashes := p.hashes(2)
	p.add("c", "m", hashes)
	p.publish()
	obstacle := filepath.Join(c.Credentials(), "admin", "orders.lock") // Permissions would not stop root.
	check(os.RemoveAll(obstacle))
	check(os.Symlink(filepath.Join(t.TempDir(), "missing", "lock"), obstacle))
	ends(t, 2, "a restore would undo", "content", "deny", cidOf(hashes[0]), "--dir", c.Dir)
	newReader(t, c.URLs(auth.Node)).expectDenied(hashes[0])
	ends(t, 2, "a restore would undo", "provider", "deny", p.id.String(), "--dir", c.Dir)
	ends(t, 2, "a restore would undo", "key", "rotate", "--dir", c.Dir)
	check(os.Remove(obstacle))
	ends(t, 0, "keeps this change with --keep", "content", "deny", cidOf(hashes[1]), "--dir", c.Dir)
}
