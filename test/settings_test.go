package test

import (
	"bufio"
	"encoding/json"
	"maps"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"syscall"
	"testing"

	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// settingsFiles returns a file for each server, and the folder that they name as theirs. No port in them is open.
func settingsFiles(t *testing.T) (files map[string]string, data string) {
	dir := t.TempDir()
	credentials, data := filepath.Join(dir, "credentials"), filepath.Join(dir, "data")
	if o := hushdex(t, "credentials", "--dir", credentials); o.code != 0 {
		t.Fatal(o)
	}
	const listen = "listen: 127.0.0.1:0\n"
	folder := "dir: " + data + "\n"
	process := listen + folder + "mesh: 127.0.0.1:0\nname: one\ncatalog: [127.0.0.1:1, 127.0.0.1:2, 127.0.0.1:3]\ncredentials: " + credentials + "\n"
	files = map[string]string{
		"catalog": process + "advertise: 127.0.0.1:1\n", "ingest": process, "node": process, "front": process, "export": process, "up": folder,
		"copy": listen + folder + "from: http://127.0.0.1:1\n", "gateway": listen + "index: http://127.0.0.1:1\n", "relay": listen + "index: http://127.0.0.1:1\n",
	}
	for server, text := range files {
		files[server] = filepath.Join(dir, server+".yaml")
		check(os.WriteFile(files[server], []byte(text), 0o600))
	}
	return files, data
}

func TestEveryServerChecksItsSettingsWithoutStarting(t *testing.T) {
	t.Parallel()
	files, data := settingsFiles(t)
	for _, command := range regexp.MustCompile(`(?m)^  ([a-z]+) `).FindAllStringSubmatch(hushdex(t, "--help").stdout, -1) {
		if server := command[1]; server != "hushdex" && files[server] == "" && strings.Contains(hushdex(t, server, "--help").stdout, "--config file") {
			t.Errorf("%s takes settings, and this test has none for it", server)
		}
	}
	for server, file := range files {
		o := hushdex(t, server, "--config", file, "--check")
		if o.code != 0 || !strings.HasPrefix(o.stdout, "The settings are valid.") || !strings.Contains(o.stdout, file+":1") {
			t.Errorf("%s: %+v", server, o)
		}
		if _, err := os.Stat(data); err == nil {
			t.Fatalf("%s made its folder", server)
		}
	}
	for _, bad := range [][2]string{
		{"node", "PREFER_OWN_ZONE=true"}, {"node", "LISTEN=0.0.0.0:7400"}, {"node", "MESH=7401"}, {"front", "CREDENTIALS=/missing"}, {"catalog", "NODES=2"},
		{"catalog", "ADVERTISE=127.0.0.1:4"}, {"catalog", "ARCHIVE=s3://b?regoin=a"}, {"node", "ARCHIVE=s3://b?regoin=a"}, {"node", "ADVERTISE=a:74001"},
		{"node", "DIR=" + filepath.Dir(data)}, {"ingest", "DIR=" + files["ingest"]}, {"copy", "DIR=" + files["copy"]}, {"up", "DIR=" + files["up"]},
		{"ingest", "POLL=0s"}, {"relay", "LISTEN=0.0.0.0:7380"}, {"gateway", "RELAY="}, {"copy", "PIN=x"}, {"up", "ARCHIVE=x"}, {"export", "LOG_FORMAT=xml"},
	} {
		if o := run(t, "env", "HUSHDEX_"+bad[1], localtest.Binary(t), bad[0], "--config", files[bad[0]], "--check"); o.code != 2 || o.stdout != "" {
			t.Errorf("%s: %+v", bad, o)
		}
	}
	for flags, want := range map[string]int{
		"--mesh 127.0.0.1:7 --listen 127.0.0.1:7": 2, "--mesh :7 --listen 127.0.0.1:7": 2, "--mesh [::1]:7 --pprof 0.0.0.0:07": 2,
		"--listen localhost:7 --pprof 127.0.0.1:7": 2, "--mesh 127.0.0.1:7 --listen 127.0.0.2:7": 0,
	} {
		if o := hushdex(t, append(strings.Fields("node --check --advertise localhost "+flags), "--config", files["node"])...); o.code != want {
			t.Errorf("%s: %+v", flags, o)
		}
	}
}

func TestServersStartAmongKubernetesVariablesAndLogOnlyJSON(t *testing.T) {
	t.Parallel()
	files, data := settingsFiles(t)
	delete(files, "up") // which needs ports of its own
	for _, server := range slices.Sorted(maps.Keys(files)) {
		check(os.RemoveAll(data))
		cmd := exec.CommandContext(t.Context(), localtest.Binary(t), server)
		cmd.Env = append(os.Environ(), "HUSHDEX_CONFIG="+files[server], "HUSHDEX_LOG_FORMAT=json", "HUSHDEX_PORT=tcp://127.0.0.1:80", "HUSHDEX_CATALOG_SERVICE_HOST=127.0.0.1")
		lines := bufio.NewScanner(must(cmd.StderrPipe()))
		check(cmd.Start())
		var log string
		for started := false; lines.Scan(); {
			log += lines.Text() + "\n"
			var record struct{ Time, Level, Msg string }
			if err := json.Unmarshal(lines.Bytes(), &record); err != nil || record.Time == "" || record.Level == "" {
				t.Errorf("%s logged %s", server, lines.Text())
			}
			if !started && (record.Msg == "starting" || strings.HasPrefix(record.Msg, "Listening on")) {
				started = true
				check(cmd.Process.Signal(syscall.SIGTERM))
			}
		}
		if err := cmd.Wait(); err != nil || !strings.Contains(log, `"HUSHDEX_CATALOG_SERVICE_HOST,HUSHDEX_PORT"`) {
			t.Errorf("%s: %v\n%s", server, err, log)
		}
	}
	if o := hushdex(t, "node", "--log-format", "json"); o.code != 2 || !json.Valid([]byte(o.stderr)) {
		t.Errorf("a server that cannot start: %+v", o)
	}
}

func TestOperatorCommandsFindTheClusterInTheEnvironment(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{})
	admin := c.Admin()
	if o := run(t, "env", "HUSHDEX_CATALOG="+strings.Join(admin.Catalog, ","), "HUSHDEX_CREDENTIALS="+admin.Credentials, localtest.Binary(t), "catalog", "history"); o.code != 0 {
		t.Errorf("by variables: %+v", o)
	}
	// A command line that names half a cluster is not completed from the environment, which may be another cluster's.
	if o := run(t, "env", "HUSHDEX_CATALOG="+strings.Join(admin.Catalog, ","), localtest.Binary(t), "catalog", "history", "--credentials", admin.Credentials); o.code != 2 {
		t.Errorf("by both: %+v", o)
	}
}

func TestNoOutputShowsThePasswordOfAURL(t *testing.T) {
	t.Parallel()
	const password, content = "se%40cret@9", "bafkreigh2akiscaildcqabsyg3dfr6chu3fgpregiymsck7e7aqa4s52zy"
	failing := httptest.NewServer(http.NotFoundHandler())
	defer failing.Close()
	url := strings.Replace(failing.URL, "//", "//user:"+password+"@", 1)
	hidden := func(what any, text string) {
		t.Helper()
		if strings.Contains(text, "cret") || strings.Contains(text, "@9") || text == "" {
			t.Errorf("%v shows %q", what, text)
		}
	}
	files, _ := settingsFiles(t)
	for _, args := range [][]string{
		{"find", "--index", url, content}, {"find", "--json", "--index", url, content}, {"find", "--relay", url, content}, {"find", "--index", url + "?", content},
		{"publish", "--dir", t.TempDir(), "--ingest", "x" + url, "--context", "c", "--remove"}, {"relay", "--index", url + "#"},
		{"node", "--config", files["node"], "--url", "x" + url, "--check"},
	} {
		o := hushdex(t, args...)
		hidden(args, o.stdout+o.stderr)
	}
	for _, malformed := range []string{"http://user:a/secret@127.0.0.1:1", "http://user:secret#1@127.0.0.1:1", "user:secret@127.0.0.1:1"} {
		for _, args := range [][]string{
			{"find", content, "--index"}, {"find", content, "--relay"}, {"relay", "--index"}, {"publish", "--list", "--dir", t.TempDir(), "--ingest"},
			{"node", "--config", files["node"], "--check", "--url"},
		} {
			o := hushdex(t, append(args, malformed)...)
			hidden(args, o.stdout+o.stderr)
		}
	}
	node := startDaemon(t, localtest.Binary(t), "node", "--config", files["node"], "--url", url)
	if line := node.await("msg=starting.*\n"); !strings.Contains(line, "url="+failing.URL) {
		t.Errorf("a node would give this URL to readers and to status: %s", line)
	}
	for _, way := range []string{"--index", "--relay"} {
		gateway := startGatewayWith(t, way, url)
		for _, path := range []string{"/ready", "/routing/v1/providers/" + content} {
			hidden(way+path, string(must(get(gateway+path)).body))
		}
	}
}
