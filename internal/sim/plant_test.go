package sim

import (
	"encoding/json"
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"strings"
	"testing"
)

var plant = flag.Bool("plant", false, "build the product with each planted shortcut, and see the simulation catch it")

// A shortcut replaces the one occurrence of some text in a file under internal/.
type shortcut struct {
	name, file, rule, broken string
	// The tests that match run in pkg must fail, with a message that matches caught.
	pkg, run, caught string
}

func wrongAnswer(name, file, rule, broken string) shortcut {
	return shortcut{name, file, rule, broken, ".", "RandomFaults", "WRONG ANSWER"}
}

var shortcuts = []shortcut{
	wrongAnswer("answer without asking when in doubt", "read/replica/reading.go",
		"if d.touchAnswer(r, buf.Matches) {", "if false && d.touchAnswer(r, buf.Matches) {"),
	wrongAnswer("doubt only what differs at the two ends", "read/replica/reading.go",
		"next.doubts = append(next.doubts, s.doubts)", `
		var net []index.Change
		for _, c := range s.Changes {
			c.Runs = slices.DeleteFunc(slices.Clone(c.Runs), func(run index.Run) bool {
				return slices.ContainsFunc(d.pending, func(s slice) bool {
					return slices.ContainsFunc(s.Changes, func(c index.Change) bool { return slices.Contains(c.Removed, run.Generation) })
				})
			})
			net = append(net, c)
		}
		next.doubts = append(next.doubts, newDoubts(net))`),
	wrongAnswer("answer without a lease", "read/replica/reading.go",
		"if r.env.Now() >= reading.at.leasedUntil {", "if reading.at.leasedUntil == 0 {"),
	wrongAnswer("stop waiting for a node before its lease ends", "catalog/lease.go",
		"s.leasedUntil = l.env.Now() + leaseWait", "s.leasedUntil = l.env.Now() + leaseWait*3/4"),
	wrongAnswer("lease on what a node reported before it restarted", "catalog/lease.go",
		"s.Report, s.from, s.heardAt = report, from, l.env.Now()", `
		if old := l.latest[report.Node.Name]; old != nil && old.Durable.Position > report.Durable.Position {
			report.Durable = old.Durable
		}
		s.Report, s.from, s.heardAt = report, from, l.env.Now()`),
	wrongAnswer("lease without regard to a proposed publication", "catalog/lease.go",
		"s.Durable.Position < l.proposed", "s.Durable.Position < l.state.Published"),
	wrongAnswer("publish as a new leader before old leases end", "catalog/leader.go",
		"l.publishFrom = l.since + leaseWait", "l.publishFrom = l.since"),

	{"vote after a restart without a survey", "consensus/survey.go", "return answered == n-1 ||", "return true ||",
		"../consensus", "RandomFaults", "unlike the one committed|both led|was confirmed at"},
	{"back a log older than the survey's", "consensus/survey.go", "return !last.before(m.life.floor)", "return true",
		"../consensus", "StaleOne", "unlike the one committed|went on without"},
	{"count an acknowledgement of any age", "consensus/raft.go", "if !p.lapsed && !m.alive(p) {", "if false {",
		"../consensus", "DiesWithItsLife", "on the word of"},
}

// TestShortcutsAreCaught shows that the simulation can fail. Each shortcut is
// compiled in through an overlay, so the product holds no switch for it.
// Without -plant, it checks only that the rules are still where it looks for them.
func TestShortcutsAreCaught(t *testing.T) {
	for _, s := range shortcuts {
		t.Run(s.name, func(t *testing.T) {
			file, _ := filepath.Abs(filepath.Join("..", s.file))
			source, err := os.ReadFile(file)
			if n := strings.Count(string(source), s.rule); err != nil || n != 1 {
				t.Fatalf("%s has %q %d times, so the shortcut must be written anew: %v", s.file, s.rule, n, err)
			}
			if !*plant {
				return
			}
			planted := writeTemp(t, "planted.go", []byte(strings.Replace(string(source), s.rule, s.broken, 1)))
			overlay, _ := json.Marshal(map[string]any{"Replace": map[string]string{file: planted}})
			output, err := exec.Command("go", "test", "-overlay", writeTemp(t, "overlay.json", overlay), "-vet=off",
				s.pkg, "-run", s.run, "-failfast", "-timeout=0", "-seeds", "600").CombinedOutput()
			found := regexp.MustCompile(`(--- FAIL: \S+).*\n.*(` + s.caught + `).*`).Find(output)
			if err == nil || found == nil {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("caught: %s", found)
		})
	}
}

func writeTemp(t *testing.T, name string, data []byte) string {
	name = filepath.Join(t.TempDir(), name)
	if err := os.WriteFile(name, data, 0o600); err != nil {
		t.Fatal(err)
	}
	return name
}
