package test

import (
	"encoding/json"
	"fmt"
	"net/http"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"syscall"
	"testing"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func readFile(path string) string { return string(must(os.ReadFile("../" + path))) }

func TestMonitoringNamesOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	options := withWorkerFlags("--poll", "200ms")
	options.TLS, options.Nodes, options.Fronts, options.Exporters = true, 3, 1, 1
	c := localtest.Start(t, options)
	web := &http.Client{Transport: &http.Transport{TLSClientConfig: c.TLSConfig()}}
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	p.add("c", "m", p.hashes(10))
	p.publishOnce()
	awaitSilentMetric(t, c.Role(auth.Ingest)[0], p)
	exported := "hushdex_target_late_ratio\n" // only while some node is late, as in TestStatusNamesANodeThatPauses
	for _, process := range c.Processes {
		exported += string(must(getWith(web, process.URL+"/metrics")).body)
	}

	// A series is a name and, if the file picks one, a label's value. Prometheus itself adds the label job.
	series := regexp.MustCompile(`\b((?:hushdex|process|go)_\w+)(?:\{(\w+="\w+")\})?`)
	for _, path := range []string{"deploy/alerts.yml", "deploy/dashboard.json", "docs/operations.md", "docs/runbook.md"} {
		named := series.FindAllStringSubmatch(readFile(path), -1)
		if len(named) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, m := range named {
			if !regexp.MustCompile(`(?m)^` + m[1] + `(_count)?\b.*` + m[2]).MatchString(exported) {
				t.Errorf("%s names %s, which no process exports", path, m[0])
			}
		}
	}
	if !json.Valid([]byte(readFile("deploy/dashboard.json"))) {
		t.Error("the dashboard is not JSON")
	}
}

func TestEveryAlertSaysWhatToDo(t *testing.T) {
	t.Parallel()
	alerts := regexp.MustCompile(`alert: (\w+)`).FindAllStringSubmatch(readFile("deploy/alerts.yml"), -1)
	runbook := readFile("docs/runbook.md")
	for _, alert := range alerts {
		if !strings.Contains(runbook, "| `"+alert[1]+"` |") {
			t.Errorf("docs/runbook.md has no row for %s", alert[1])
		}
	}
	if rows := strings.Count(runbook, "| `Hushdex"); rows != len(alerts) || rows == 0 {
		t.Errorf("docs/runbook.md has %d rows for %d alerts", rows, len(alerts))
	}
}

func TestAlertsFireWhenTheyShould(t *testing.T) {
	t.Parallel()
	promtool, err := exec.LookPath("promtool")
	if err != nil {
		t.Skip("needs promtool on PATH")
	}
	if o := run(t, promtool, "test", "rules", must(filepath.Abs("testdata/alerts_test.yml"))); o.code != 0 {
		t.Errorf("%s%s", o.stdout, o.stderr)
	}
}

// A documentedCluster is that of docs/operations.md, started by that page's commands.
type documentedCluster struct {
	dir string
	// addrs has the loopback address that stands for each of the page's.
	addrs    map[string]string
	nextPort int
	daemons  map[string]*daemon
	admin    []string
}

func (c *documentedCluster) freeAddr() string {
	c.nextPort++
	return loopback(c.nextPort)
}

func (c *documentedCluster) onLoopback(text string) string {
	return regexp.MustCompile(`10\.0\.\d\.\d:\d+`).ReplaceAllStringFunc(text, func(addr string) string {
		if c.addrs[addr] == "" {
			c.addrs[addr] = c.freeAddr()
		}
		return c.addrs[addr]
	})
}

func startDocumentedCluster(t *testing.T, counts map[string]int) *documentedCluster {
	c := &documentedCluster{dir: t.TempDir(), addrs: map[string]string{}, nextPort: reservePorts(t), daemons: map[string]*daemon{}}
	page := strings.ReplaceAll(readFile("docs/operations.md"), "\\\n", "")
	catalog, credentials := regexp.MustCompile(`CATALOG=(\S+)`).FindStringSubmatch(page)[1], c.dir+"/credentials"
	succeed(t, "credentials", "--dir", credentials)
	must(local.WriteCertificate(c.dir+"/find.crt", c.dir+"/find.key", "find.example", "*.find.example"))
	c.admin = []string{"--catalog", c.onLoopback(catalog), "--credentials", credentials}
	scraper := regexp.MustCompile(`Prometheus is at (\S+)\.`).FindStringSubmatch(page)[1]
	for role, count := range counts {
		first := regexp.MustCompile(`hushdex (` + role + ` --name .*)`).FindStringSubmatch(page)[1]
		if (role == "node" || role == "front") && !strings.Contains(first, "--metrics-allow "+scraper) {
			t.Errorf("a %s does not let Prometheus in", role)
		}
		for i := 1; i <= count; i++ {
			name := fmt.Sprint(role, "-", i)
			command := strings.NewReplacer(role+"-1", name, ".1:", fmt.Sprint(".", i, ":"), "--zone a", "--zone "+"abc"[i%3:][:1],
				"$CATALOG", catalog, "/var/lib/hushdex-"+role, c.dir+"/"+name, "/etc/hushdex", credentials, " find.", " "+c.dir+"/find.").Replace(first)
			if role == "ingest" {
				command += " --allow-private"
			}
			c.daemons[name] = startDaemon(t, append([]string{localtest.Binary(t)}, strings.Fields(c.onLoopback(command))...)...)
		}
	}
	return c
}

func TestTheShippedFilesFitTheDocumentedCluster(t *testing.T) {
	t.Parallel()
	if _, err := exec.LookPath("prometheus"); err != nil {
		t.Skip(err)
	}
	c := startDocumentedCluster(t, map[string]int{"catalog": 5, "ingest": 2, "node": 3, "front": 2})
	localtest.Eventually(t, func() error {
		if o := hushdex(t, append([]string{"status"}, c.admin...)...); o.code != 0 || strings.Count(o.stdout, "find.example") != 2 {
			return fmt.Errorf("%+v", o)
		}
		return nil
	})
	p := newProvider(t, "", "http://"+c.addrs["10.0.0.1:7410"])
	succeed(t, append([]string{"provider", "allow", p.id.String()}, c.admin...)...)
	hashes := p.hashes(10)
	p.add("c", "m", hashes)
	p.publish()

	for program, file := range shippedBalancers {
		s := balancerSite{t.TempDir(), c.freeAddr(), nil, c.dir + "/find.crt", "find.example"}
		trust := s.start(t, program, s.place(c.onLoopback(readFile("deploy/"+file))))
		r := &reader{t: t}
		r.add([]string{"https://" + s.listen}, client.Options{Transport: &http.Transport{TLSClientConfig: trust}})
		r.expect(hashes, p.record("c", "m"))
	}

	site, addr := balancerSite{dir: t.TempDir()}, c.freeAddr()
	site.write("alerts.yml", readFile("deploy/alerts.yml"))
	config := site.write("prometheus.yml", strings.ReplaceAll(c.onLoopback(readFile("deploy/prometheus.yml")), "15s", "1s"))
	startDaemon(t, "env", "SSL_CERT_FILE="+c.dir+"/find.crt", "prometheus", "--config.file", config, "--storage.tsdb.path", site.dir+"/data", "--web.listen-address", addr)
	query := func(expression string) (int, error) {
		reply, err := getJSON[struct{ Data struct{ Result []any } }]("http://" + addr + "/api/v1/query?query=" + url.QueryEscape(expression))
		return len(reply.Data.Result), err
	}
	await := func(expression string, want int) {
		t.Helper()
		localtest.Eventually(t, func() error {
			if got, err := query(expression); err != nil || got != want {
				return fmt.Errorf("%s gives %d series, want %d: %w", expression, got, want, err)
			}
			return nil
		})
	}
	await("up == 1", len(c.daemons))
	await("up", len(c.daemons))
	await(`ALERTS{severity="page"}`, 0)
	await("hushdex_certificate_expiry_timestamp_seconds", 2)
	var dashboard struct {
		Panels []struct{ Targets []struct{ Expr string } }
	}
	check(json.Unmarshal([]byte(readFile("deploy/dashboard.json")), &dashboard))
	for _, panel := range dashboard.Panels {
		for _, target := range panel.Targets {
			if _, err := query(strings.ReplaceAll(target.Expr, "$__rate_interval", "1m")); err != nil {
				t.Error(err)
			}
		}
	}
	for _, name := range []string{"front-1", "front-2"} {
		_ = c.daemons[name].stop(syscall.SIGKILL)
	}
	await(`ALERTS{alertname="HushdexNoFront"}`, 1)
}
