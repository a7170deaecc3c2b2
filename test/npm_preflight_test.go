//go:build npm

package test

import (
	"bytes"
	"fmt"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestNpmLookupsInChromiumTakeOneRequestAndNoCookie(t *testing.T) {
	c := localtest.Start(t, local.Options{Nodes: 3})
	hash, pin := publishVariety(t, c)[1], pinOf(t, c)
	var seen capture
	relay, index := seen.before(t, startRelay(t, c.PublicURLs()...)), seen.before(t, c.PublicURLs()[0])
	bundle := inFolder(t, jsFolder, filepath.Join("node_modules", ".bin", "esbuild"), "src/index.ts", "--bundle", "--global-name=hushdex")
	// Cookies do not tell ports apart, so a request with credentials would carry the page's.
	shown := runInChromium(t, bundle+fmt.Sprintf(`
document.cookie = 'reader=marked'
let found = 0
for (const options of [{ relay: %[1]q, pin: %[3]q }, { relay: %[1]q }, { index: %[2]q }]) {
  const index = new hushdex.Hushdex(options)
  for (let i = 0; i < 10; i++) found += (await index.find(%[4]q)).length
}
document.body.append(found + ' ' + document.cookie)`, relay, index, pin, hash.B58String()), relay, index)
	if !strings.HasSuffix(shown, "30 reader=marked") {
		t.Fatalf("the page shows %.500q", shown)
	}
	count := func(text string) int { return bytes.Count(seen.all(), []byte(text)) }
	if preflights, posts := count("OPTIONS /"), count("POST /"); preflights != 1 || posts < 30 || count("reader=marked") > 0 {
		t.Errorf("30 lookups took %d preflights and %d POSTs, and sent %d cookies", preflights, posts, count("reader=marked"))
	}
}
