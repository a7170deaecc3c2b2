package test

import (
	"encoding/json"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func readFile(path string) string { return string(must(os.ReadFile("../" + path))) }

func TestMonitoringNamesOnlyExportedMetrics(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, withWorkerFlags("--poll", "200ms"))
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	p.add("c", "m", p.hashes(10))
	p.publishOnce()
	awaitSilentMetric(t, c.Role(auth.Ingest)[0], p)
	var exported string
	for _, process := range c.Processes {
		exported += string(must(get(process.URL + "/metrics")).body)
	}

	// A series is a name and, if the file picks one, a label's value. Prometheus itself adds the label job.
	series := regexp.MustCompile(`\b((?:hushdex|process|go)_\w+)(?:\{(\w+="\w+")\})?`)
	for _, path := range []string{"deploy/alerts.yml", "deploy/dashboard.json", "docs/operations.md"} {
		named := series.FindAllStringSubmatch(readFile(path), -1)
		if len(named) == 0 {
			t.Errorf("%s names no metric", path)
		}
		for _, m := range named {
			if !regexp.MustCompile(`(?m)^` + m[1] + `\b.*` + m[2]).MatchString(exported) {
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
	operations := readFile("docs/operations.md")
	for _, alert := range alerts {
		if !strings.Contains(operations, "| `"+alert[1]+"` |") {
			t.Errorf("docs/operations.md has no row for %s", alert[1])
		}
	}
	if rows := strings.Count(operations, "| `Hushdex"); rows != len(alerts) || rows == 0 {
		t.Errorf("docs/operations.md has %d rows for %d alerts", rows, len(alerts))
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
