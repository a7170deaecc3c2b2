package test

import (
	"fmt"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"

	routing "github.com/ipfs/boxo/routing/http/client"
	"github.com/ipfs/boxo/routing/http/types"
	"github.com/ipfs/boxo/routing/http/types/iter"
	"github.com/ipfs/go-cid"
	findclient "github.com/ipni/go-libipni/find/client"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// startGateway returns the URL of a gateway to the cluster.
func startGateway(t *testing.T, c *local.Cluster) string {
	index := strings.Join(c.URLs(auth.Node), ",")
	return startDaemon(t, localtest.Binary(t), "gateway", "--index", index, "--listen", "127.0.0.1:0").await(`http://127\.0\.0\.1:\d+`)
}

// publishWith runs hushdex publish on a chain in dir, and returns the provider's ID.
func publishWith(t *testing.T, c *local.Cluster, dir string, args ...string) string {
	t.Helper()
	out := hushdex(t, append([]string{"publish", "--ingest", c.URLs(auth.Ingest)[0], "--dir", dir}, args...)...)
	if out.code != 0 || !strings.HasPrefix(out.stdout, "Acknowledged ") {
		t.Fatalf("publish %q: %+v", args, out)
	}
	return regexp.MustCompile(`12D3\w+`).FindString(out.stderr)
}

// routed returns what boxo's client finds at a gateway.
func routed(t *testing.T, gateway string, hash multihash.Multihash) (found []string, err error) {
	records, err := must(routing.New(gateway)).FindProviders(t.Context(), cid.NewCidV1(cid.Raw, hash))
	if err != nil {
		return nil, err
	}
	defer records.Close()
	for _, record := range must(iter.ReadAllResults(records)) {
		p := record.(*types.PeerRecord)
		found = append(found, fmt.Sprint(p.ID, p.Addrs, p.Protocols))
	}
	return found, nil
}

// plainlyFound returns the contexts that go-libipni's plain client finds at a gateway.
func plainlyFound(t *testing.T, gateway string, hash multihash.Multihash) (contexts []string, err error) {
	found, err := must(findclient.New(gateway)).Find(t.Context(), hash)
	if err != nil {
		return nil, err
	}
	for _, result := range found.MultihashResults {
		for _, r := range result.ProviderResults {
			contexts = append(contexts, string(r.ContextID))
		}
	}
	slices.Sort(contexts)
	return contexts, nil
}

func TestPublishedContentIsFoundThroughTheGateway(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{})
	gateway, dir := startGateway(t, c), t.TempDir()
	expect := func(hash multihash.Multihash, providers []string, contexts ...string) {
		t.Helper()
		var gotProviders, gotContexts []string
		localtest.Eventually(t, func() (err error) { gotProviders, err = routed(t, gateway, hash); return err })
		localtest.Eventually(t, func() (err error) { gotContexts, err = plainlyFound(t, gateway, hash); return err })
		if !slices.Equal(gotProviders, providers) || !slices.Equal(gotContexts, contexts) {
			t.Fatalf("found %q under %q, want %q under %q", gotProviders, gotContexts, providers, contexts)
		}
	}
	other := newProvider(t, "other", c.URLs(auth.Ingest)[0])
	hashes := other.hashes(20_000)
	first, last, list := hashes[0], hashes[len(hashes)-1], []byte("# a list\r\n")
	for _, hash := range hashes {
		list = fmt.Appendf(list, "%s\r\n", cidOf(hash))
	}
	file := filepath.Join(t.TempDir(), "list")
	check(os.WriteFile(file, list, 0o600))

	const addr = "/dns4/provider.invalid/tcp/4001"
	expect(first, nil)
	id := publishWith(t, c, dir, "--context", "many", "--file", file, "--addr", addr)
	publishWith(t, c, dir, "--context", "one", cidOf(first))
	provider := []string{id + " [" + addr + "] [transport-bitswap]"}
	expect(first, provider, "many", "one")
	expect(last, provider, "many")

	// A run that cannot reach the index loses nothing, and the next one finishes it.
	worker := c.Role(auth.Ingest)[0]
	worker.Stop()
	if out := hushdex(t, "publish", "--ingest", worker.URL, "--dir", dir, "--context", "many", "--remove"); out.code != 2 || !strings.Contains(out.stderr, "is saved") {
		t.Fatalf("with no index: %+v", out)
	}
	startAll(t, worker)
	publishWith(t, c, dir)
	expect(first, provider, "one")
	expect(last, nil)

	// The IPNI paths give every context, also past the 64 of a usual answer.
	var contexts []string
	for i := range 70 {
		contexts = append(contexts, fmt.Sprintf("%02d", i))
		other.add(contexts[i], "\x80\x12", hashes[len(hashes)-1:])
	}
	other.publish()
	expect(last, []string{fmt.Sprint(&other.id, other.addrs, []string{"transport-bitswap"})}, contexts...)

	for _, node := range c.Role(auth.Node) {
		node.Kill()
	}
	_, routingErr := routed(t, gateway, first)
	if _, plainErr := plainlyFound(t, gateway, first); routingErr == nil || plainErr == nil {
		t.Fatalf("with no node left, the errors are %v and %v", routingErr, plainErr)
	}
}

func TestLaterRunsKeepTheProtocolAndCanMoveTheProvider(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	gateway, dir := startGateway(t, c), t.TempDir()
	const moved = "/dns4/new.invalid/tcp/443/https"
	id := publishWith(t, c, dir, "--context", "c", "--protocol", "http", "--addr", "/dns4/old.invalid/tcp/443/https", exampleCID)
	publishWith(t, c, dir, "--context", "c", exampleCID)
	publishWith(t, c, dir, "--addr", moved)
	want := fmt.Sprintf(`"ID":%q,"Addrs":[%q],"Protocols":["transport-ipfs-gateway-http"]`, id, moved)
	if got := getAnswer(t, gateway+"/routing/v1/providers/"+exampleCID); !strings.Contains(string(got.body), want) {
		t.Errorf("got %s, want %s", got.body, want)
	}
}
