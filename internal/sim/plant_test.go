package sim

import (
	"bufio"
	"cmp"
	"context"
	"encoding/json"
	"flag"
	"fmt"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"
)

var plant = flag.Bool("plant", false, "also simulate altered builds of the product: with planted shortcuts, and with small buffers")

// A shortcut replaces the one occurrence of some text in a file under internal/.
type shortcut struct {
	name, file, rule, broken string
	// One of the tests must fail, with a message that matches caught.
	tests  testRun
	caught string
}

// A testRun is a package, and the arguments for its test program.
type testRun struct {
	pkg  string
	args []string
}

// usualRun runs the tests that match a pattern as go test would, with their usual seeds if they have any.
func usualRun(pkg, pattern string, flags ...string) testRun {
	return testRun{pkg, append([]string{"-test.run", pattern}, flags...)}
}

// seedSearch tries seeds until one fails. Each change to the product deals the seeds anew, and the rarest shortcuts take hundreds.
func seedSearch(pkg, pattern string) testRun { return usualRun(pkg, pattern, "-seeds", "3000") }

// scriptedRun is for this package's scripted scenarios, which leave little to chance.
func scriptedRun(pattern string) testRun { return usualRun(".", pattern, "-seeds", "12") }

func wrongAnswer(name, file, rule, broken string) shortcut {
	return shortcut{name, file, rule, broken, seedSearch(".", "RandomFaults"), "WRONG ANSWER"}
}

func wrongWhileARoundWaits(name, file, rule, broken string) shortcut {
	return shortcut{name, file, rule, broken, seedSearch(".", "CutOffWhileARoundWaits"), "WRONG ANSWER"}
}

const outageTests = "WithoutTheCatalog"

// wrongInOutage is caught by the test that has that name after that prefix.
func wrongInOutage(name, file, rule, broken, test string) shortcut {
	return shortcut{name, file, rule, broken, scriptedRun(outageTests + test), "WRONG ANSWER"}
}

const askerFile, seatFile = "node/replica/panel/asker.go", "node/replica/panel/seat.go"

// whileDegraded is caught by the test that has that name after its prefix.
func whileDegraded(name, file, rule, broken, test, caught string) shortcut {
	return shortcut{name, file, rule, broken, scriptedRun(degradedTests + test), caught}
}

const degradedTests, keptLogRule = "ADegradedGroup", "oldest = min(oldest, g.Oldest)"

const closeTooEarly = "close a file under a lookup that waits for the disk"

// readOfAClosedFile is how the simulated disk panics at one. Seeds run side by side, so it may come before any wrong answer.
var readOfAClosedFile = regexp.MustCompile(`panic: runtime error: invalid memory address(?s:.*?)vfs\.\(\*memFile\)\.ReadAt`)

var shortcuts = []shortcut{
	wrongAnswer("answer without asking when in doubt", "node/replica/reading.go",
		"if d.TouchesAnswer(r, buf.Matches) ||", "if"),
	wrongAnswer("not doubt a hidden provider that is being allowed", "node/replica/reading.go", " || d.TouchesProviders(buf.Hidden)", ""),
	{"doubt only what differs at the two ends", "node/replica/follow/log.go",
		"touched = append(touched, s.touched)", `
		var net []index.Change
		for _, c := range s.Changes {
			runs := c.Runs
			c.Runs = nil
			for _, run := range runs {
				removed := false
				for _, later := range s.Changes {
					for _, g := range later.Removed {
						removed = removed || g == run.Generation
					}
				}
				if !removed {
					c.Runs = append(c.Runs, run)
				}
			}
			net = append(net, c)
		}
		touched = append(touched, changeset.New(net))`, seedSearch("../node/replica", "AddedAndRemovedAgain"), "is not in doubt"},
	{"pass a denial on to a holder of the records", "node/scan/passed.go", "s.buf.Passed.List[i].ValueSize == 0", "i < 0", seedSearch(".", "AnswersThatName"), "WRONG ANSWER"},
	wrongAnswer("answer without a lease", "node/replica/access.go",
		"reading.unbounded = now >= limits.HeldUntil", "reading.unbounded = limits.HeldUntil == 0"),
	wrongAnswer("stop waiting for a node before its lease ends", "catalog/lease/lease.go",
		"until: s.HeardAt + Wait, graceUntil: s.HeardAt + Wait", "until: s.HeardAt + Wait*3/4, graceUntil: s.HeardAt + Wait*3/4"),
	wrongAnswer("lease on what a node reported before it restarted", "catalog/session/session.go",
		"s.Report, s.From, s.HeardAt = report, from, t.log.Now()", `
		if old := t.latest[report.Node.Name]; old != nil && old.Durable.Position > report.Durable.Position {
			report.Durable, report.Digest = old.Durable, old.Digest
		}
		s.Report, s.From, s.HeardAt = report, from, t.log.Now()`),
	{"lease without regard to a proposed publication", "catalog/publish/quorum.go",
		"s.Durable.Position < r.proposed", "s.Durable.Position < r.log.Published", seedSearch(".", "NoLeaseBehind"), "WRONG ANSWER"},
	wrongAnswer("publish as a new leader before old leases end", "catalog/lease/lease.go",
		"inheritedUntil: log.Since + Wait", "inheritedUntil: log.Since"),
	{"take the log's word that a round was not published", "catalog/rollback/rollback.go", "possiblyPublished: log.Head,", "",
		seedSearch(".", "EveryNodeHasForgotten"), "WRONG ANSWER"},
	{"overlook an earlier leader's intent", "catalog/rollback/rollback.go", "d.intended = log.MayBePublished()", "", seedSearch(".", "CutOffAsItPublishes"), "WRONG ANSWER"},
	{"give lookups in doubt the log's position", "catalog/nodes.go", "l.rounds.Visible()", "l.state.Published, l.state.Digest", seedSearch(".", "AcrossRegionsSlowDisks"), "WRONG ANSWER"},
	wrongAnswer("publish before the nodes have prepared", "catalog/publish/quorum.go",
		"(s.Prepare == r.prepare.id || !r.prepare.asks(s.Node.Name))", "true"),
	wrongAnswer("end a doubt on a reply that is older than the prepare", "node/replica/lease/prepare.go",
		"m.Authoritative && m.Serial > p.serial", "m.Authoritative"),
	wrongAnswer("lease to a process that the log does not name", "catalog/lease/holders.go",
		"change.Added = append(change.Added, holder{s.Incarnation, s.Node.Name})",
		"m.state.holders[s.Incarnation] = s.Node.Name"),

	wrongWhileARoundWaits("doubt nothing more when the grace is over", "node/replica/access.go", "now >= limits.GraceUntil", "false"),
	wrongWhileARoundWaits("go by the store when the grace is over", "node/replica/lease/lease.go", "h.env.Now() >= h.graceEnd()", "false"),
	wrongWhileARoundWaits("take silence for a prepare during the grace", "catalog/publish/quorum.go", "r.log.Now() >= graceUntil", "(r.log.Now() >= graceUntil || r.cfg.Leases.Overdue(s))"),
	wrongWhileARoundWaits("take silence for a prepare of what the node lacks", "catalog/publish/quorum.go", "s.Durable.Position >= r.target && r.log", "r.log"),
	wrongWhileARoundWaits("cut short the grace of an earlier grant", "catalog/lease/lease.go", "max(m.grants[s].graceUntil, s.HeardAt+ShortGraceWait)", "s.HeardAt + ShortGraceWait"),
	wrongWhileARoundWaits("publish on a probe", "catalog/publish/prepare.go", "if p.everyone && !p.probe {", "if p.everyone {"),

	wrongInOutage("make do with one grant less", askerFile, "a.panels = append(a.panels, &askedPanel{", "p.Quorum--\na.panels = append(a.panels, &askedPanel{", "ANodeThatIsBehind"),
	wrongInOutage("use a grant without its log", askerFile, " && (s.bound.Position < log.Stored() || log.Includes(s.bound))", "", "AZoneIsLost"),
	wrongInOutage("go by the store, and not by the grants", askerFile, "max(c.Bound, s.bound.Position)", "log.Stored()", "ARestartedNodeDoubts"),
	wrongInOutage("count a grant from its arrival", askerFile, "until := m.Request.Sent + m.Lasts", "until := a.env.Now() + m.Lasts", "PublicationWaits"),
	wrongInOutage("publish while a lower grant runs", seatFile, "m.Cleared = s.earlierBound", "", "PublicationWaits"),
	wrongInOutage("take a seat without the published position", seatFile, "if p.periodEnd == 0 {", "if false {", "NewSeatsKnow"),
	wrongInOutage("grant past the outlast period", seatFile, "max(p.periodEnd, m.Sent+p.Outlast)", "m.Sent + 2*p.Outlast", "APairIsOutlived"),
	wrongInOutage("let one member renew the outlast period", seatFile, "len(p.Members)/2+1;", "1;", "OneMember"),
	wrongInOutage("answer in doubt without the catalog", "node/replica/access.go",
		"reading.doubt = ErrUnavailable", "reading.at.Doubted = nil", "OnlyLookupsInDoubt"),
	wrongInOutage("publish with one seat less", "catalog/panel/obstacle.go", "len(rest) >= l.Quorum", "len(rest) > l.Quorum", "APairIsNot"),
	wrongInOutage("pass over a closed panel", "catalog/panel/obstacle.go", "!k.mayHaveOpened(l) ||", "l.stage != open ||", "AWholeGroupIsOutlived"),
	wrongInOutage("forget a predecessor's grants", "catalog/panel/seats.go", "since+replication.WithDrift(l.Grant)", "since", "PublicationWaits"),
	wrongInOutage("take a clone for a restart in place", "catalog/panel/seats.go", "seat.HostLocks.Shares(s.HostLocks)", "seat.Name == s.Node.Name", "APairIsOutlived"),
	wrongInOutage("ignore a panel that only nodes remember", "catalog/panel/forgotten.go", "k.forgotten = append(k.forgotten, p)", "", "APanelThatARollbackLost"),
	wrongInOutage("forget the latest panel in a restart", "node/replica/panel/latest.go", "l.heard, l.stored = p, p", "", "APanelThatOnlyADisk"),
	wrongInOutage("trust members that have all restarted", "catalog/trust.go", "2*trusting > len(members)", "trusting >= 0", "NodesThatWereDown"),
	wrongInOutage("let the last node of all publish", "catalog/publish/quorum.go", " && rollback.EnoughToPublish(r.targetMap, reached)", "", "NodesThatWereDown"),
	wrongInOutage("time the outlast period by one member's clock", "catalog/panel/outlast.go", "2*len(c.witnesses[q]) >= len(c.renewers(l))", "true", "AMemberThatForgets"),
	wrongInOutage("renew a closed panel's outlast period", "catalog/panel/state.go", "l.stage < closed && ", "", "TermsThatMembersRenewed"),
	whileDegraded("trim the log of a degraded group", "catalog/publish/trim.go", keptLogRule, "_ = g", "AmidFaults", "UNRECOVERABLE"),
	{"trim what only one node of a group has", "catalog/publish/trim.go", keptLogRule, "_ = g", seedSearch(".", "OutlivesTheLastNode"), "UNRECOVERABLE"},
	whileDegraded("forget the degraded groups in an election", "catalog/publish/rounds.go", " degraded: log.Degraded,", "", "WithNoNode", "TOO SOON|UNRECOVERABLE"),
	whileDegraded("acknowledge what no node of a group has", "catalog/logstate/degraded.go", "if g.Unserved || g.Returned {", "if false {", "WithNoNode", "TOO SOON"),
	whileDegraded("acknowledge as soon as a node is back", "catalog/publish/degraded.go",
		"!r.Behind(s) && (r.leased(s) || !r.cfg.Answering())", "true", "WithNoNode", "TOO SOON"),
	whileDegraded("call a published advertisement acknowledged", "catalog/ledger/view/query.go", "ad.CID, visible, acknowledged", "ad.CID, visible, visible", "WithNoNode", "TOO SOON"),
	whileDegraded("have a takedown wait for its acknowledgement", "catalog/ledger/view/query.go", "p.Add(shown(s, visible))", "p.Add(shown(s, acknowledged))", "WithNoNode", "HELD UP"),
	whileDegraded("forget a provider's last acknowledged advertisement", "catalog/ledger/content/milestone.go", "m.Position != reported", "reported >= 0", "WithNoNode", "MISREPORTED"),
	whileDegraded("keep every unacknowledged step in a provider's history", "catalog/ledger/content/milestone.go", "m.Position < shown &&", "m.Position < min(shown, reported) &&", "FillsNo", "HELD UP"),
	whileDegraded("wait for a last node for ever", "catalog/publish/quorum.go", "waited >= NeededLagLimit", "false", "sLastNode", "HELD UP"),
	whileDegraded("let additions take the whole budget", "catalog/admission/budget.go", "budget-budget/4-kept", "budget-kept", "sLogLeavesRoom", "HELD UP"),
	whileDegraded("leave a removal in a step with additions", "ingest/chain/steps/refusal.go", "errors.Is(err, control.ErrBusy) &&", "false &&", "sLogLeavesRoom", "HELD UP"),
	whileDegraded("leave the kept log out of a backup", "catalog/logstate/degraded.go", "published = min(published, g.Replicated)", "_ = g", "sLogIsInABackup", "UNRECOVERABLE"),
	whileDegraded("let any one group vouch for the log", "catalog/rollback/quorum.go", "return !EnoughToPublish(m, func(node string) bool { return !counts(node) })",
		"_, majorities := tally(m, counts); return majorities > 0", "DoesNotVouch", "WRONG ANSWER"),
	{"let two nodes of a group vouch for the log", "catalog/rollback/rollback.go", " && d.replacementsHeard(published) ||", " ||",
		seedSearch(".", "ReplacedNodesDoNotVouch"), "WRONG ANSWER"},
	{"dissolve a group behind its back", "catalog/publish/quorum.go", "len(r.growing) > 0 &&", "false &&",
		seedSearch("../catalog", "AGroupMustLearn"), "already so that the step is published"},
	wrongInOutage("take part on the word of a closed catalog", "catalog/nodes.go",
		"notice.Authoritative = l.answering()", "notice.Authoritative = l.rollback.Verified()", "ARestoreThat"),
	wrongAnswer("name a context that has changed", "node/scan/scan.go", "m.ContextChanged <= n.held.Mark.Position && ", ""),
	wrongAnswer("name a provider that has changed", "node/scan/scan.go", "m.ProviderChanged <= n.held.Mark.Position && ", ""),
	wrongAnswer("name records for a holder from before a restart", "node/replica/records.go", " && m.Position >= version.Oldest", ""),
	wrongAnswer("let a hidden provider pass the filter", "node/store/filestore/tags.go", "f.StopProvider(n)", "_ = n"),
	{"copy no bits of small contexts", "node/replica/repair/records.go", "change.Small = small.Without(c.replayedThrough(reached))", "", seedSearch(".", "SmallContexts"), "WRONG ANSWER"},
	wrongAnswer("leave changed contexts out of the feed", "records/serve.go", "if held.HasContext(g) {", "if false {"),
	{"name records for a holder from another cluster", "node/scan/scan.go", "if records.Knows(held.Mark) {", "if true {",
		seedSearch(".", "NameRecords"), "WRONG ANSWER"},

	// Another store's blocks fail their checksums, so the nodes take sound files for damaged ones, and give up their copies.
	{"let the block cache outlive its store", "node/store/blockcache/cache.go", "func (c *Cache) lock(hash uint64) (*set, *sync.Mutex) {", `
		var forAll set
		var forAllMu sync.Mutex
		func (c *Cache) lock(hash uint64) (*set, *sync.Mutex) {
			forAllMu.Lock()
			return &forAll, &forAllMu`, usualRun("../node/store/blockcache", "OfAnEarlierOne"), "another store's block"},
	wrongAnswer("take what is cached for live", "node/store/filestore/scan.go", "n := len(buf.Matches)\n", `
		if b.hits > 0 && buf.Filter != nil {
			passed, gone = passed|gone, 0
		}
		n := len(buf.Matches)
		`),
	wrongAnswer(closeTooEarly, "node/store/filestore/store.go", "len(unused) > 0 && v.refs.Load() > 0", "false"),
	{"scrub the cache in place of the disk", "node/store/filestore/read.go", " && r.purpose != forScrub", "", seedSearch(".", "UnderTheCache"), "still on disk"},

	{"vote after a restart without a survey", "catalog/raftlog/survey.go", "return answered == n-1 ||", "return true ||",
		seedSearch("../catalog/raftlog", "RandomFaults"), "unlike the one committed|both led|was confirmed at"},
	{"back a log older than the survey's", "catalog/raftlog/survey.go", "return !last.before(m.incarnation.floor)", "return true",
		seedSearch("../catalog/raftlog", "StaleOne"), "unlike the one committed|went on without"},
	{"count an acknowledgement of any age", "catalog/raftlog/raft.go", "if !p.lapsed && !m.alive(p) {", "if false {",
		seedSearch("../catalog/raftlog", "DiesWithItsIncarnation"), "on the word of"},
}

// TestShortcutsAreCaught shows that the simulation can fail.
func TestShortcutsAreCaught(t *testing.T) {
	atOnce := make(chan struct{}, (runtime.NumCPU()+7)/8) // a search uses every core, but its build does not
	for _, s := range slices.Concat(shortcuts, readPathShortcuts) {
		t.Run(s.name, func(t *testing.T) {
			b := build{}
			b.replace(t, s.file, regexp.QuoteMeta(s.rule), s.broken)
			if !*plant {
				return
			}
			t.Parallel()
			atOnce <- struct{}{}
			defer func() { <-atOnce }()
			found, output := b.search(t, s.tests.pkg, regexp.MustCompile(".*("+s.caught+").*"), s.tests.args...)
			if found == "" && s.name == closeTooEarly {
				found = readOfAClosedFile.FindString(output)
			}
			if found == "" {
				t.Fatalf("not caught:\n%s", output)
			}
			t.Logf("caught: %s", found)
		})
	}
}

// smallBuffers lets a few dozen entries fill pages, feeds, steps and queues that are made for megabytes.
var smallBuffers = map[string]map[string]int{
	"catalog/admission/admission.go":  {"BurstPerGroup": 8 << 10, "minUnpublished": 64 << 10, "smallStepReserve": 16 << 10},
	"proto/control/client.go":         {"MaxHeld": 128 << 10},
	"catalog/feed/feed.go":            {"recentSize": 2000, "feedSize": 600, "backlogSize": 1500},
	"catalog/raftlog/raft.go":         {"maxAppendBytes": 1000, "maxInflightBytes": 8000, "maxProbeBytes": 200},
	"catalog/raftlog/apply.go":        {"applyBytes": 2000},
	"ingest/chain/limits/throttle.go": {"StepBytes": 600},
	"ingest/chain/backlog/spool.go":   {"spoolMemory": 300},
	"ingest/chain/backlog/backlog.go": {"SegmentAds": 4},
	"node/replica/follow/log.go":      {"segmentSize": 1000},
	"node/replica/repair/server.go":   {"pageSize": 200, "pageStep": 3},
	"node/replica/disk/writer.go":     {"flushSize": 2000},
	"node/replica/pace/pace.go":       {"minGap": int(50 * time.Millisecond)},
	"node/replica/repair/entries.go":  {"transferSize": 150},
	// Such a build takes in only a few advertisements a second, so a backlog needs longer.
	"sim/cluster_test.go": {"recoveryTimeout": int(4 * time.Minute)},
}

func TestPromisesHoldWithSmallBuffers(t *testing.T) {
	b := build{}
	for file, constants := range smallBuffers {
		for name, value := range constants {
			b.replace(t, file, `(?m)^\t`+name+` += .*`, fmt.Sprintf("\t%s = %d", name, value))
		}
	}
	if !*plant {
		return
	}
	// The flags that choose seeds are passed on.
	seed, seeds := flag.Lookup("seed").Value.String(), flag.Lookup("seeds").Value.String()
	if output, err := b.test(t, ".", "-run", "RandomFaults", "-seed", seed, "-seeds", seeds); err != nil {
		t.Fatalf("%v:\n%s", err, output)
	}
}

// A build is the product with some files altered. They are compiled in through an
// overlay, so the product holds no switch for them. Without -plant, the tests check
// only that the text to alter is still there.
type build map[string]string

func (b build) replace(t *testing.T, file, pattern, with string) {
	file, _ = filepath.Abs(filepath.Join("..", file))
	if b[file] == "" {
		source, err := os.ReadFile(file)
		if err != nil {
			t.Fatal(err)
		}
		b[file] = string(source)
	}
	text := regexp.MustCompile(pattern)
	if n := len(text.FindAllString(b[file], -1)); n != 1 {
		t.Fatalf("%s has %q %d times, so this test must follow the change", file, pattern, n)
	}
	b[file] = text.ReplaceAllLiteralString(b[file], with)
}

// search runs a package's tests until one fails with a message that matches, and returns that. Other failures do not
// end the search, so the result does not depend on which seed is quickest. If none matches, it returns what the tests printed.
func (b build) search(t *testing.T, pkg string, message *regexp.Regexp, args ...string) (found, output string) {
	program := filepath.Join(t.TempDir(), "altered.test")
	if compiled, err := b.test(t, "-c", "-o", program, pkg); err != nil {
		return "", string(compiled)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	cmd := exec.CommandContext(ctx, program, append(args, "-test.v=test2json")...) // which names each test as it speaks and ends
	printed, err := cmd.StdoutPipe()
	cmd.Dir, cmd.Stderr = pkg, cmd.Stdout
	if err := cmp.Or(err, cmd.Start()); err != nil {
		t.Fatal(err)
	}
	var all strings.Builder
	speaker, matches := "", map[string]string{}
	for lines := bufio.NewReader(printed); found == "" && err == nil; {
		var line string
		line, err = lines.ReadString('\n')
		switch words := strings.Fields(line); {
		case !strings.HasPrefix(line, framingMark):
			all.WriteString(line)
			matches[speaker] = cmp.Or(matches[speaker], message.FindString(line))
		case len(words) < 3:
		case words[1] == "FAIL:" && matches[words[2]] != "":
			found = words[2] + matches[words[2]]
		default:
			speaker = words[2]
		}
	}
	stop()
	_ = cmd.Wait() // It has failed, or was stopped.
	return found, all.String()
}

// framingMark starts the lines that package testing itself prints.
const framingMark = "\x16"

func (b build) test(t *testing.T, args ...string) ([]byte, error) {
	write := func(data []byte) string {
		name := filepath.Join(t.TempDir(), "overlay")
		if err := os.WriteFile(name, data, 0o600); err != nil {
			t.Fatal(err)
		}
		return name
	}
	altered := map[string]string{}
	for file, source := range b {
		altered[file] = write([]byte(source))
	}
	overlay, _ := json.Marshal(map[string]any{"Replace": altered})
	return exec.Command("go", append([]string{"test", "-overlay", write(overlay), "-vet=off", "-timeout=0"}, args...)...).CombinedOutput()
}
