package test

import (
	"encoding/binary"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// differs returns an error unless a command ended with a status, and with output that matches want.
func (o outcome) differs(code int, want string) error {
	if o.code != code || !regexp.MustCompile("(?s)"+want).MatchString(o.stdout+o.stderr) {
		return fmt.Errorf("want status %d and %q, got %+v", code, want, o)
	}
	return nil
}

// ends runs a command that must end in that way.
func ends(t *testing.T, code int, want string, args ...string) {
	t.Helper()
	if err := hushdex(t, args...).differs(code, want); err != nil {
		t.Fatalf("%q: %v", args, err)
	}
}

// oneBlockCAR writes a CARv1 whose only block is text, and returns its path and the block's CID.
func oneBlockCAR(t *testing.T, text string) (path, block string) {
	root := cid.NewCidV1(cid.Raw, must(multihash.Sum([]byte(text), multihash.SHA2_256, -1)))
	var car []byte
	for _, section := range []string{"\xa2\x65roots\x81\xd8\x2a\x58\x25\x00" + root.KeyString() + "\x67version\x01", root.KeyString() + text} {
		car = append(binary.AppendUvarint(car, uint64(len(section))), section...)
	}
	path = filepath.Join(t.TempDir(), text+".car")
	check(os.WriteFile(path, car, 0o600))
	return path, root.String()
}

func expectFound(t *testing.T, c *local.Cluster, found bool, cids ...string) {
	t.Helper()
	for _, id := range cids {
		if o := hushdexFind(t, "--index", c.URLs(auth.Node)[0], id); o.code == 2 || (o.code == 0) != found {
			t.Fatalf("want found=%v, got %+v", found, o)
		}
	}
}

func TestPublishDropsNothingThatItWasGiven(t *testing.T) {
	t.Parallel()
	c, dir := localtest.Start(t, local.Options{Nodes: 3}), t.TempDir()
	site, siteCID := oneBlockCAR(t, "site")
	extra, extraCID := oneBlockCAR(t, "extra")
	publishWith(t, c, dir, "--context", "site", "--car", site)
	publishWith(t, c, dir, "--context", "site", "--car", site, "--car", extra, "--replace")
	for want, args := range map[string][]string{
		"--context is given more than once": {"--context", "other", "--context", "site", "--remove"},
		"missing.car":                       {"--context", "site", "--replace", "--car", extra, "--car", "missing.car"},
		"--key is empty":                    {"--key", "", "--context", "site", "--remove"},
		"--protocol is set for one context": {"--protocol", "http"},
	} {
		ends(t, 2, want, slices.Concat([]string{"publish", "--ingest", c.URLs(auth.Ingest)[0], "--dir", dir}, args)...)
	}
	publishWith(t, c, dir)
	expectFound(t, c, true, siteCID, extraCID)
}

func TestAChainGoesToAnotherIndexOnlyOnTheUsersWord(t *testing.T) {
	t.Parallel()
	trial, public, dir := localtest.Start(t, local.Options{Nodes: 3}), localtest.Start(t, local.Options{Nodes: 3}), t.TempDir()
	to := func(c *local.Cluster, worker int, args ...string) []string {
		return slices.Concat([]string{"publish", "--ingest", c.URLs(auth.Ingest)[worker], "--dir", dir}, args)
	}
	_, secret := oneBlockCAR(t, "secret")
	ends(t, 2, "give one of", to(public, 0, "--context", "nothing")...) // which makes it no audience
	succeed(t, to(trial, 0, "--context", "gone", "--addr", "/dns4/home.invalid/tcp/1", secret)...)
	succeed(t, to(trial, 1, "--context", "gone", "--remove")...) // another URL of the same index
	succeed(t, to(trial, 0, "--context", "mine", "--replace", secret)...)

	const listed = `would also get:\n  context "mine"\n  context "gone", withdrawn[^\n]*\n  address /dns4/home.invalid/tcp/1\n.*--share-chain`
	ends(t, 2, trial.URLs(auth.Ingest)[0]+".*"+listed, to(public, 0, "--context", "site", exampleCID)...)
	ends(t, 2, listed, to(public, 0)...)

	t.Log("a folder of an earlier release names no index")
	record := must(filepath.Glob(filepath.Join(dir, "v1", "*", "indexes.json")))[0]
	check(os.Remove(record))
	ends(t, 2, listed, to(public, 0, "--context", "site", exampleCID)...)
	succeed(t, to(trial, 0)...)

	t.Log("another index has taken the trial's URL")
	check(os.WriteFile(record, []byte(regexp.MustCompile(`http://[^"]*`).ReplaceAllString(string(must(os.ReadFile(record))), public.URLs(auth.Ingest)[0])), 0o600))
	ends(t, 2, listed, to(public, 0)...)
	succeed(t, to(trial, 0)...)
	expectFound(t, public, false, secret, exampleCID)
	expectFound(t, trial, false, exampleCID)

	succeed(t, to(public, 0, "--context", "site", exampleCID, "--share-chain")...)
	succeed(t, to(trial, 0, "--context", "later", secret)...)
	succeed(t, to(public, 0)...)
	expectFound(t, public, true, secret, exampleCID)

	t.Log("an earlier release's folder that went to both has a part that one of them lacks")
	succeed(t, to(trial, 0, "--context", "newest", secret)...)
	check(os.Remove(record))
	ends(t, 2, `would also get:\n  context "newest"\nAnd`, to(public, 0)...)
}
