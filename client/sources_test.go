package client

import (
	"strings"
	"testing"
	"testing/synctest"
)

func TestAURLThatMayBeACopyIsRefusedBesideARelay(t *testing.T) {
	for url, refused := range map[string]bool{"http://127.0.0.1:7380": true, "https://localhost": true, "HTTP://copy.invalid": true, "https://index.invalid": false} {
		c, err := New([]string{"https://other.invalid", url}, Options{Relay: "https://relay.invalid"})
		if err == nil {
			c.Close()
		}
		if (err != nil) != refused || refused && !strings.Contains(err.Error(), "may be a local copy") {
			t.Errorf("%s gives %v", url, err)
		}
	}
}

// leaksBesideStoppedCopy reports whether the index gets a lookup. The copy's URL must have port 0, and the index's port 1.
func leaksBesideStoppedCopy(t *testing.T, copyURL, indexURL string) (leaks bool) {
	synctest.Test(t, func(t *testing.T) {
		m := newManyURLs(t, "- a")
		m.urls = []string{copyURL, indexURL}
		outcome(t, m.reader(false, false, "a"))
		leaks = m.direct.Load() > 0
	})
	return leaks
}

func TestNoLookupIsSentBesideAStoppedCopyThatItsURLSetsApart(t *testing.T) {
	for _, urls := range [][2]string{
		{"http://127.0.0.1:0", "http://index.invalid:1"},
		{"http://copy.invalid:0", "https://index.invalid:1"},
		{"http://127.0.0.1:0", "https://localhost:1"}, // a tunnel
	} {
		if leaksBesideStoppedCopy(t, urls[0], urls[1]) {
			t.Errorf("with %v the index gets a lookup", urls)
		}
	}
}

func TestKnownIssueAStoppedCopyLooksLikeAStoppedNodeAmongURLsOfPlainHTTP(t *testing.T) {
	if !leaksBesideStoppedCopy(t, "http://copy.invalid:0", "http://index.invalid:1") || !leaksBesideStoppedCopy(t, "http://127.0.0.1:0", "http://127.0.0.1:1") {
		t.Error("if the bug is gone, take it out of docs/known-issues.md and of docs/client.md")
	}
}
