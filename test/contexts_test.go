package test

import (
	"encoding/json"
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func listFile(t *testing.T, hashes []multihash.Multihash) string {
	var list []byte
	for _, hash := range hashes {
		list = fmt.Appendln(list, cidOf(hash))
	}
	file := filepath.Join(t.TempDir(), "list")
	check(os.WriteFile(file, list, 0o600))
	return file
}

func TestContentThatStaysIsFoundThroughoutAReplacement(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	ingest, dir := c.URLs(auth.Ingest)[0], t.TempDir()
	// The new content takes several steps, so no one step can swap it in.
	hashes := newProvider(t, "", ingest).hashes(200_000)
	gone, kept, added := hashes[:10], hashes[10:20], hashes[20:]
	id := publishWith(t, c, dir, "--context", "site", "--protocol", "http", "--file", listFile(t, hashes[:20]))

	finder := must(client.New(c.URLs(auth.Node), client.Options{}))
	defer finder.Close()
	defer keepFinding(t, func(i int) ([]client.Record, error) { return finder.Find(t.Context(), kept[i%len(kept)]) })()
	publishWith(t, c, dir, "--context", "site", "--replace", "--file", listFile(t, hashes[10:]))

	reader := readerOf(t, c)
	reader.expect(gone)
	reader.expect(slices.Concat(kept, added[:10], added[len(added)-10:]), fmt.Sprintf(`%s context="site" metadata="\xa0\x12\x00" []`, id))
	o := hushdex(t, "publish", "--ingest", ingest, "--dir", dir, "--list")
	if want := `^CONTEXT +HASHES +PROTOCOLS\n"site" +199990 +transport-ipfs-gateway-http\n$`; !regexp.MustCompile(want).MatchString(o.stdout) {
		t.Errorf("the list is %+v", o)
	}
}

func TestAnyProvidersContextsAreListed(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	want := []string{""}
	for i := range wire.ContextsPerPage + 1 {
		want = append(want, fmt.Sprintf("\xff%04d", i))
	}
	for _, id := range append(want, "removed") {
		p.add(id, "\x80\x12", p.hashes(2))
	}
	p.remove("removed")
	p.publish()
	var got []string
	o := hushdex(t, "publish", "--ingest", p.ingest, "--list", "--json", p.id.String())
	for line := range strings.Lines(o.stdout) {
		var listed struct {
			ID     []byte `json:"context_id"`
			Hashes int
		}
		if err := json.Unmarshal([]byte(line), &listed); err != nil || listed.Hashes != 2 {
			t.Fatalf("%s: %v", line, err)
		}
		got = append(got, string(listed.ID))
	}
	if o.code != 0 || !slices.Equal(got, want) {
		t.Errorf("listed %d contexts of %d: %s", len(got), len(want), o.stderr)
	}
}

func TestPublishSaysWhatItDoesWithAMistake(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	keys, first, second := t.TempDir(), t.TempDir(), t.TempDir()
	makeKey(keys)
	makeKey(second)
	key, table := filepath.Join(keys, "key"), filepath.Join(keys, "table.csv")
	car := filepath.Join(keys, "site.car")
	check(os.WriteFile(car, []byte("8\xa2eroots\x81\xd8*X#\x00\x12 "), 0o600))
	check(os.WriteFile(table, []byte("name,cid\na.txt,n/a\nb.txt,\nc.txt,"+exampleCID+"\n"), 0o600))
	for _, step := range []struct {
		args  []string
		code  int
		says  string
		found bool
	}{
		{[]string{"--dir", first, "--key", key, "--context", "c", "--file", table}, 2, `line 2: no CID in "a.txt,n/a"`, false},
		{[]string{"--dir", first, "--key", key, "--context", "c", "--file", car}, 2, "is not text.*use --car", false},
		{[]string{"--dir", first, "--key", key, "--serve"}, 2, "has no chain of provider .*check --dir and --key", false},
		{[]string{"--dir", first, "--key", key, "--context", "c", exampleCID}, 0, "Hashes added", true},
		{[]string{"--dir", first, "--context", "c", "--remove"}, 2, "give its --key again", true},
		{[]string{"--dir", first, "--key", filepath.Join(second, "key"), "--context", "c", exampleCID}, 2, "nothing was published.*--new-provider", true},
		{[]string{"--dir", first, "--key", filepath.Join(second, "key"), "--new-provider", "--context", "d", letters("d")[0]}, 0, "Hashes added", true},
		{[]string{"--dir", first, "--key", filepath.Join(second, "key"), "--context", "d", "--remove"}, 0, `^Provider `, true},
		{[]string{"--dir", first, "--key", key, "--context", "typo", "--remove"}, 2, "nothing was removed", true},
		{[]string{"--dir", second, "--key", key, "--context", "c", "--remove"}, 0, `(?s)forks from.*Removing context "c"`, false},
		{[]string{"--dir", second, "--key", key, "--context", "c", "--remove"}, 0, `^Provider `, false},
	} {
		o := hushdex(t, append([]string{"publish", "--ingest", c.URLs(auth.Ingest)[0]}, step.args...)...)
		if o.code != step.code || !regexp.MustCompile(step.says).MatchString(o.stderr) {
			t.Fatalf("%q: %+v", step.args, o)
		}
		if o := hushdexFind(t, "--index", c.URLs(auth.Node)[0], exampleCID); o.code == 2 || (o.code == 0) != step.found {
			t.Fatalf("after %q: %+v", step.args, o)
		}
	}
}
