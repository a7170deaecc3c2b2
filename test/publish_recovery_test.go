package test

import (
	"encoding/hex"
	"net/http"
	"os"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

const firstAddr, secondAddr = "/dns4/first.invalid/tcp/1", "/dns4/second.invalid/tcp/1"

func TestAReplacementFromBeforeABackupRemovesNoStray(t *testing.T) {
	x, dir := startSite(t)
	x.publish(0, "", dir, "--context site --replace", "ab")
	backup := copyOf(t, dir)
	check(os.Remove(chainFile(backup, "indexes.json")))
	x.publish(0, "", dir, "--context site", "c")
	x.cutReplacement(dir, "site")
	x.publish(0, "may be all that holds", backup, "", "")
	x.expect("replacing:ac")
	x.publish(0, "", backup, "--context site --replace", "ad")
	x.expect("site:ad")
}

func TestRepairTakesNoBlockThatWasNeverTheHead(t *testing.T) {
	lose := func(dir string) { check(os.WriteFile(chainFile(dir, "head"), []byte(exampleCID), 0o600)) }
	t.Run("refused", func(t *testing.T) {
		x, dir := startSite(t)
		x.publish(2, "", dir, "--context site --remove --addr /ip4/0.0.0.0/tcp/4001", "")
		lose(dir)
		x.publish(0, "lacks its newest", dir, "", "")
		x.expect("site:ab")
	})
	t.Run("one of two", func(t *testing.T) {
		x, dir := startSite(t)
		head := must(os.ReadFile(chainFile(dir, "head")))
		x.publish(0, "", dir, "--context docs", "d")
		check(os.WriteFile(chainFile(dir, "head"), head, 0o600))
		x.publish(0, "", dir, "--context new", "n")
		lose(dir)
		earlier := copyOf(t, dir)
		check(os.Remove(chainFile(earlier, "heads"))) // which earlier releases do not write
		x.publish(2, "could end in", earlier, "", "")
		x.publish(0, "lacks its newest", dir, "", "")
		x.with(x.forget)
		x.publish(0, "", dir, "--share-chain", "")
		x.expect("new:n site:ab")
	})
}

func TestAnAdditionBesideAStrayKeepsItAndTheRunsProtocol(t *testing.T) {
	x, dir := startSite(t)
	backup := copyOf(t, dir)
	x.cutReplacement(dir, "site")
	x.publish(0, "may be all that holds", backup, "--context site --protocol http", "a")
	x.expect("replacing:ac site:a")
	x.expectHTTP()
	x.with(func() {
		for id := range x.contexts {
			if slices.Equal(x.metadata[id], overBitswap) {
				t.Errorf("%s keeps the old protocol", id)
			}
		}
		x.stays = ""
	})
	x.publish(0, "", backup, "--context site --remove", "")
	x.expect("")
}

func (x *indexer) expectAddr(want string) {
	x.t.Helper()
	x.with(func() {
		if x.addr != want {
			x.t.Errorf("the address is %q, want %q", x.addr, want)
		}
	})
}

func TestARestoredFolderKeepsALaterAddress(t *testing.T) {
	for flags, content := range map[string]string{"": "", "--context site --replace": "ab"} {
		t.Run(flags, func(t *testing.T) {
			x, dir := startSite(t)
			x.publish(0, "", dir, "--addr "+firstAddr, "")
			backup := copyOf(t, dir)
			check(os.Remove(chainFile(backup, "indexes.json")))
			x.publish(0, "", dir, "--addr "+secondAddr, "")
			x.cutReplacement(dir, "site")
			x.publish(0, "", backup, flags, content)
			x.expect(map[string]string{"": "replacing:ac", "ab": "site:ab"}[content])
			x.expectAddr(secondAddr)
		})
	}
}

func TestAReplacementRepeatsAnAddressThatWasPassedOver(t *testing.T) {
	x, dir := startSite(t)
	x.passOver("site", "skipped")
	x.publish(2, "skipped", dir, "--context site --addr "+firstAddr, "c")
	x.passOver("", "")
	x.publish(0, "", dir, "--context site --replace", "ac")
	x.expectAddr(firstAddr)
}

func TestAReplacementFreesAChainThatIsStuckAtItsContext(t *testing.T) {
	for _, refilling := range []string{"", "site"} {
		for _, firstStage := range []string{"", "skipped", "waiting"} {
			t.Run(refilling+" "+firstStage, func(t *testing.T) {
				x, dir := startSite(t)
				var stuck *fetch.Advertisement
				frees := func(later *fetch.Advertisement) bool {
					return later.Remove && slices.Contains([]string{"site", string(fetch.Replacement([]byte("site")))}, string(later.ContextID))
				}
				x.with(func() {
					x.refilling = refilling
					x.judge = func(ad *fetch.Advertisement) string {
						if stuck == nil {
							stuck = ad
						}
						switch {
						case !ad.Remove && strings.HasPrefix(string(ad.ContextID), "replacing-"):
							return firstStage
						case ad.CID != stuck.CID || refilling != "":
							return ""
						case slices.ContainsFunc(x.backlog, frees):
							return "superseded"
						}
						return "waiting"
					}
				})
				x.publish(2, "no acknowledgement", dir, "--context site --timeout 3s", "b")
				if firstStage == "" {
					x.publish(0, "", dir, "--context site --replace --timeout 20s", "ad")
					x.expect("site:ad")
				} else {
					x.publish(2, "", dir, "--context site --replace --timeout 3s", "ad")
					x.expect("site:ab")
				}
			})
		}
	}
}

func TestACopyFromDuringAReplacementUndoesNothingLater(t *testing.T) {
	for _, c := range []struct{ later, laterContent, flags, content, want string }{
		{"--context site", "d", "", "", "site:acd"},
		{"--context site --remove", "", "", "", ""},
		{"--context site", "d", "--context site", "e", "site:acde"},
	} {
		t.Run(c.later+c.flags, func(t *testing.T) {
			x, dir := startSite(t)
			x.cutReplacement(dir, "replacing-")
			backup := copyOf(t, dir)
			x.publish(0, "", dir, "", "")
			x.with(func() { x.stays = "" })
			x.publish(0, "", dir, c.later, c.laterContent)
			x.with(func() { // as Hushdex says of a context that was removed before a fork
				x.judge = func(ad *fetch.Advertisement) string {
					if ad.CID == x.backlog[0].CID && !ad.Remove && strings.HasPrefix(string(ad.ContextID), "replacing-") {
						x.states[must(x.client.Advertisement(t.Context(), ad.Previous)).Previous.String()] = "superseded"
					}
					return ""
				}
			})
			x.publish(0, "has since ended", backup, c.flags, c.content)
			x.expect(c.want)
		})
	}
}

func TestAReplacementKeepsWhatAnotherBranchHasAddedSinceItBegan(t *testing.T) {
	for _, c := range []struct {
		name, standbyContext string
		forkedAt, code       int
		says, want           string
	}{
		{"to its target", "site", 2, 2, "lacks changes", "replacing:ac site:abd"},
		{"to another context", "docs", 2, 0, "", "docs:d site:ac"},
		{"before it began", "site", 0, 0, "", "site:ac"},
	} {
		t.Run(c.name, func(t *testing.T) {
			x, dir := startSite(t)
			standby := copyOf(t, dir)
			x.cutReplacement(dir, "replacing-")
			x.with(func() { // It applies the first stage once the run has ended.
				for _, ad := range x.backlog {
					if !ad.Remove {
						x.contexts[string(ad.ContextID)] = []string{"a", "c"}
					}
					x.states[ad.CID.String()] = "acknowledged"
				}
			})
			x.publish(0, "may be all that holds", standby, "--context "+c.standbyContext, "d")
			x.with(func() { x.since, x.forked = time.Unix(1, 0), time.Unix(int64(c.forkedAt), 0) })
			x.publish(c.code, c.says, dir, "", "")
			x.expect(c.want)
			x.with(func() { x.since = time.Unix(3, 0) })
			x.publish(0, "", dir, "--context site --replace", "ae")
			x.expect(map[string]string{"site": "site:ae", "docs": "docs:d site:ae"}[c.standbyContext])
		})
	}
}

func TestAProviderThatTheIndexHasDeletedReturns(t *testing.T) {
	t.Parallel()
	x, dir := newIndexer(t), t.TempDir()
	x.with(func() { x.name = "first" })
	x.publish(0, "", dir, "--context site", "ab")
	x.with(x.forget)
	serve := startDaemon(t, append([]string{localtest.Binary(t)}, x.argv(dir, "--serve", "")...)...)
	serve.await("Acknowledged")
	x.expect("site:ab")
	x.with(x.forget)
	serve.await("(?s)Acknowledged.*Acknowledged")
	x.expect("site:ab")
	check(serve.stop(syscall.SIGTERM))

	x.with(func() { x.forget(); x.name = "second" })
	x.publish(2, "would also get", dir, "", "")
}

func TestAnAdvertisementThatTheIndexWentPastUnreadIsNamed(t *testing.T) {
	x, dir := startSite(t)
	x.passOver("docs", "unknown")
	x.publish(2, "no acknowledgement", dir, "--context docs --timeout 3s", "d")
	x.passOver("", "")
	x.publish(2, `"docs" is not as published`, dir, "--context site --replace --timeout 20s", "ac")
	x.expect("site:ac")
	x.publish(0, "", dir, "--context docs --replace --timeout 20s", "d")
	x.expect("docs:d site:ac")
}

func TestACopyFromDuringAReplacementUndoesNothingLaterAtOtherIndexers(t *testing.T) {
	for _, c := range []struct{ flags, content, want string }{{"", "", "site:acd"}, {"--context docs", "e", "docs:e site:acd"}} {
		x, dir := newIndexer(t), t.TempDir()
		x.with(func() { x.plain, x.plainStates = true, true })
		x.publish(0, "", dir, "--context site", "ab")
		x.cutReplacement(dir, "replacing-")
		backup := copyOf(t, dir)
		x.publish(0, "", dir, "", "")
		x.publish(0, "", dir, "--context site", "d")
		x.publish(0, "has since ended", backup, c.flags, c.content)
		x.expect(c.want)
	}
}

func TestPublishingToAnIndexerWithIPNIsStates(t *testing.T) {
	x, dir := newIndexer(t), t.TempDir()
	x.with(func() { x.plain, x.plainStates = true, true })
	x.publish(0, "", dir, "--timeout 20s --context site --addr /dns4/a.example/tcp/1", "ab")
	x.publish(0, "", dir, "--timeout 20s --context site --replace", "ac")
	x.expect("site:ac")
	x.passOver("docs", "rejected")
	x.publish(2, "skipped.*decodeErr", dir, "--context docs", "d")
}

func headOf(dir string) string {
	return strings.TrimSpace(string(must(os.ReadFile(chainFile(dir, "head")))))
}

func TestARestoredFolderThatHasForkedKeepsALaterProtocol(t *testing.T) {
	x, dir := startSite(t)
	backup, old := copyOf(t, dir), headOf(dir)
	x.publish(0, "", dir, "--context site --replace --protocol http", "ac")
	x.publish(0, "", backup, "--context docs", "d")
	x.with(func() { x.states[old] = "superseded" })
	x.publish(0, "", backup, "--context site", "e")
	x.expectHTTP()
}

func TestASecondRestoreRevivesNothing(t *testing.T) {
	x, dir := startSite(t)
	x.publish(0, "", copyOf(t, dir), "--context site --replace", "ae")
	x.cutReplacement(copyOf(t, dir), "site")
	x.publish(0, "may be all that holds", dir, "", "")
	x.expect("replacing:ac")
}

func TestARestoredFolderRepeatsNothingThatIsSuperseded(t *testing.T) {
	x, dir := startSite(t)
	x.cutReplacement(copyOf(t, dir), "site")
	x.with(func() { x.states[headOf(dir)] = "superseded" })
	x.publish(0, "may be all that holds", dir, "--context docs", "d")
	x.expect("docs:d replacing:ac")
}

func TestARestoredFolderDoesNotWaitForAHeadThatWasUndone(t *testing.T) {
	for _, state := range []string{"undone", "unknown"} {
		t.Run(state, func(t *testing.T) {
			x, dir := startSite(t)
			x.publish(0, "", copyOf(t, dir), "--context site --replace", "ac")
			x.with(func() {
				x.states[headOf(dir)] = state
				x.refuse = func(r *http.Request) int { // Hushdex does not follow an old head
					return map[string]int{"/announce": http.StatusNoContent}[r.URL.Path]
				}
			})
			x.publish(2, "older copy: .*publish a change to go on from this one\n$", dir, "--timeout 40s", "")
		})
	}
}

func TestARestoredFolderGuessesNoProtocolWhileTheIndexIsDown(t *testing.T) {
	for _, context := range []string{"site", "unheard-of"} {
		t.Run(context, func(t *testing.T) {
			x, dir := startSite(t)
			x.publish(0, "", copyOf(t, dir), "--protocol http --context "+context, "c")
			head, failing := headOf(dir), []string{"/", "/sync/status/12D3", "/providers/"}
			if context == "site" {
				failing = append(failing, "/sync/status/ad/")
			}
			for _, path := range failing {
				x.with(func() {
					x.refuse = func(r *http.Request) int {
						return map[bool]int{true: http.StatusServiceUnavailable}[strings.HasPrefix(r.URL.Path, path)]
					}
				})
				x.publish(2, "nothing was published.*--protocol", dir, "--context "+context, "d")
				x.publish(2, "nothing was published.*--protocol", dir, "--replace --context "+context, "d")
			}
			if headOf(dir) != head {
				t.Error("a change was saved")
			}
			x.with(func() { x.refuse = nil })
			x.publish(0, "", dir, "--context "+context, "d")
			x.with(func() {
				if held := x.metadata[context]; len(held) == 0 || slices.Equal(held, overBitswap) {
					t.Errorf("the context has the metadata %x", held)
				}
			})
		})
	}
}

func TestWhileTheIndexIsDownOnlyChangesThatNeedNoGuessAreSaved(t *testing.T) {
	x, dir := startSite(t)
	x.with(func() { x.refuse = func(*http.Request) int { return http.StatusServiceUnavailable } })
	x.publish(2, "nothing was published.*--protocol", t.TempDir(), "--context site", "d")
	x.publish(2, "is saved", dir, "--context docs --protocol http", "d")
	x.publish(2, "is saved", dir, "--context site --remove", "")
	x.with(func() { x.refuse, x.stays = nil, "" })
	x.publish(0, "", dir, "", "")
	x.expect("docs:d")
}

func TestARestoredFolderKeepsWhatALostBranchAddedDuringAReplacement(t *testing.T) {
	t.Run("plain", func(t *testing.T) { keepsLostAddition(t, "") })
	t.Run("after a reset", func(t *testing.T) { keepsLostAddition(t, "d") })
}

func keepsLostAddition(t *testing.T, notResent string) {
	x, dir := startSite(t)
	x.cutReplacement(dir, "replacing-")
	x.cutAtListing(copyOf(t, dir), "--context site", "d")
	x.expect("replacing:acd site:abd")
	x.with(func() { x.forked, x.notResent = time.Now(), notResent })
	x.publish(2, `older copy.*"site" is not as published`, dir, "", "")
	x.publish(2, `older copy.*"site" is not as published`, dir, "--context docs", "e")
	x.expect("docs:e replacing:acd site:abd")
	x.with(func() { x.notResent = "" })
	x.publish(0, "", dir, "--context site --replace", "acd")
	x.expect("docs:e site:acd")
}

func listsTemporaries(r *http.Request) bool {
	return r.FormValue("from") == hex.EncodeToString([]byte("replacing-"))
}

// cutAtListing kills a run once its change is acknowledged, before it can take a replacement further.
func (x *indexer) cutAtListing(dir, flags, content string) {
	x.with(func() {
		x.refuse = func(r *http.Request) int {
			return map[bool]int{true: http.StatusServiceUnavailable}[listsTemporaries(r)]
		}
	})
	run := startDaemon(x.t, append([]string{localtest.Binary(x.t)}, x.argv(dir, flags, content)...)...)
	run.await("(?m)^no status")
	_ = run.stop(syscall.SIGKILL)
	x.with(func() { x.refuse = nil })
}
