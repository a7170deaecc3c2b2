package test

import (
	"os"
	"slices"
	"testing"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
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
		x.publish(2, "could end in", dir, "", "")
	})
}

func TestClearingAStrayKeepsTheRunsProtocol(t *testing.T) {
	x, dir := startSite(t)
	backup := copyOf(t, dir)
	x.cutReplacement(dir, "site")
	x.publish(0, "", backup, "--context site --protocol http", "a")
	x.expect("site:ab")
	x.expectHTTP()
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
			x.expect("site:ab")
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
	for _, reason := range []string{"the provider would pass its quota of 2 hashes", "404", "404 again", "connection refused"} {
		t.Run(reason, func(t *testing.T) {
			x, dir := startSite(t)
			var stuck *fetch.Advertisement
			x.with(func() {
				x.reason = reason
				x.judge = func(ad *fetch.Advertisement) string {
					if stuck == nil {
						stuck = ad
					}
					if ad.CID != stuck.CID {
						return ""
					} else if slices.ContainsFunc(x.backlog, func(later *fetch.Advertisement) bool { return later.Remove }) {
						return "superseded"
					}
					return "waiting"
				}
			})
			x.publish(2, "no acknowledgement", dir, "--context site --timeout 3s", "c")
			switch reason {
			case "connection refused": // that may pass, so nothing is withdrawn ahead of time
				x.publish(2, "no acknowledgement", dir, "--context site --replace --timeout 3s", "ad")
				x.expect("site:ab")
				return
			case "404", "404 again":
				x.with(func() {
					x.reason, x.refilling = "status 404 for "+stuck.Entries.String(), reason == "404 again"
					check(os.Remove(chainFile(dir, stuck.Entries.String())))
				})
			}
			x.publish(0, "", dir, "--context site --replace --timeout 20s", "ad")
			x.expect("site:ad")
		})
	}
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
