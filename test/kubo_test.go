package test

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// offline turns off what still calls out under Kubo's "test" profile, which
// listens on loopback and has no bootstrap, autoconf, mDNS, AutoTLS or port mapping.
var offline = [][2]string{
	{"Plugins.Plugins.telemetry.Disabled", `true`},
	{"AutoNAT.ServiceMode", `"disabled"`},
	{"Swarm.RelayClient.Enabled", `false`},
	{"Swarm.RelayService.Enabled", `false`},
	{"Swarm.Transports.Network.Relay", `false`},
	{"Swarm.EnableHolePunching", `false`},
	{"Provide.Enabled", `false`},
	{"HTTPRetrieval.Enabled", `false`},
	{"Version.SwarmCheckEnabled", `false`},
	{"Routing.Type", `"none"`},
}

type kubo struct {
	t    *testing.T
	repo string
}

func (k kubo) argv(args ...string) []string {
	return append([]string{"env", "-i", "PATH=" + os.Getenv("PATH"), "HOME=" + k.repo, "IPFS_PATH=" + k.repo, "IPFS_TELEMETRY=off", "ipfs"}, args...)
}

func (k kubo) ipfs(args ...string) string {
	k.t.Helper()
	out := run(k.t, k.argv(args...)...)
	if out.code != 0 {
		k.t.Fatalf("ipfs %q: %s", args, out.stderr)
	}
	return out.stdout
}

func startKubo(t *testing.T, settings ...[2]string) kubo {
	k := kubo{t, t.TempDir()}
	k.ipfs("init", "--profile", "test")
	for _, setting := range append(offline, settings...) {
		k.ipfs("config", "--json", setting[0], setting[1])
	}
	for key, want := range map[string]string{
		"Bootstrap": "[]", "AutoConf.Enabled": "false", "Discovery.MDNS.Enabled": "false",
		"AutoTLS.Enabled": "false", "Swarm.DisableNatPortMap": "true", "Addresses.Swarm": `["/ip4/127.0.0.1/tcp/0"]`,
	} {
		if got := strings.Join(strings.Fields(k.ipfs("config", key)), ""); got != want {
			t.Fatalf("this Kubo might call out: %s is %s", key, got)
		}
	}
	startDaemon(t, k.argv("daemon")...).await("Daemon is ready")
	return k
}

// addFile gives Kubo a file of several blocks, and returns its content, its root and the path of its CAR.
func (k kubo) addFile() (content []byte, root, car string) {
	dir, content := k.t.TempDir(), make([]byte, 3<<20)
	must(rand.NewChaCha8([32]byte{}).Read(content))
	file, car := filepath.Join(dir, "file"), filepath.Join(dir, "file.car")
	check(os.WriteFile(file, content, 0o600))
	root = strings.TrimSpace(k.ipfs("add", "--quieter", file))
	check(os.WriteFile(car, []byte(k.ipfs("dag", "export", root)), 0o600))
	return content, root, car
}

func TestKuboDownloadsAFileThatItFoundThroughHushdex(t *testing.T) {
	if _, err := exec.LookPath("ipfs"); err != nil {
		t.Skip("Kubo's ipfs is not on PATH")
	}
	t.Parallel()
	for name, start := range map[string]func(*testing.T, *local.Cluster) string{
		"a gateway": startGateway,
		"a gateway and a relay": func(t *testing.T, c *local.Cluster) string {
			return startGatewayWith(t, "--relay", startRelay(t, c.PublicURLs()...), "--pin", pinOf(t, c))
		},
		"a gateway with records and a relay": startRelayedGateway,
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			testKubo(t, start)
		})
	}
}

// startRelayedGateway returns the URL of a gateway that knows no find URL, once it holds the records.
func startRelayedGateway(t *testing.T, c *local.Cluster) string {
	succeed(t, "catalog", "small-contexts", "0", "--dir", c.Dir) // since only large ones are held
	relay := startRelay(t, c.PublicURLs()...)
	gateway := startGatewayWith(t, "--relay", relay, "--pin", pinOf(t, c), "--records-mib", "64")
	awaitNamedAnswers(t, c, func() { must(get(gateway + "/cid/" + exampleCID)) })
	return gateway
}

func testKubo(t *testing.T, startGateway func(*testing.T, *local.Cluster) string) {
	c := localtest.Start(t, local.Options{})
	holder := startKubo(t)
	seeker := startKubo(t, [2]string{"Routing.Type", `"delegated"`}, [2]string{"Routing.DelegatedRouters", fmt.Sprintf("[%q]", startGateway(t, c))})

	dir := t.TempDir()
	content, root, car := holder.addFile()

	if found := seeker.ipfs("routing", "findprovs", root) + seeker.ipfs("swarm", "peers"); found != "" {
		t.Fatalf("before anything is published, the seeker knows of %s", found)
	}
	key := []string{"--key", filepath.Join(holder.repo, "config"), "--context", "file"}
	id := publishWith(t, c, dir, append(key, "--car", car, "--addr", strings.Fields(holder.ipfs("swarm", "addrs", "local"))[0])...)
	if got := seeker.ipfs("cat", root); got != string(content) {
		t.Fatalf("the download has %d bytes, and differs", len(got))
	}
	localtest.Eventually(t, func() error { // Kubo shows a refusal as no provider
		found := strings.TrimSpace(seeker.ipfs("routing", "findprovs", root))
		if found == "" {
			return errors.New("no provider is found")
		}
		if found != id {
			t.Fatalf("the providers are %q, want %s", found, id)
		}
		return nil
	})
	publishWith(t, c, dir, append(key, "--remove")...)
	if found := seeker.ipfs("routing", "findprovs", root); found != "" {
		t.Fatalf("after the removal, the providers are %q", found)
	}
}
