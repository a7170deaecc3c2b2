package client

import (
	"strings"
	"testing"
	"testing/synctest"

	"github.com/hushdex/hushdex/internal/proto/lookup"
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

// A listing is how a layout names the URL that is silent.
type listing int

const (
	unlisted listing = iota
	inGroups
	inAway
)

// asksBeside reports whether the index gets a lookup. The silent URL's port must end in 0, and the index's in 1.
func asksBeside(t *testing.T, silentURL, indexURL string, how listing) (asks bool) {
	synctest.Test(t, func(t *testing.T) {
		m := newManyURLs(t, "- a")
		m.urls = []string{silentURL, indexURL}
		m.editLayout = func(l *lookup.Layout) {
			if how != inGroups {
				l.Groups = [][]string{{indexURL}}
			}
			if how == inAway {
				l.Away = []string{lookup.URLDigest(silentURL)}
			}
		}
		outcome(t, m.reader(false, false, "a"))
		asks = m.direct.Load() > 0
	})
	return asks
}

func TestNoLookupIsSentBesideAStoppedCopyThatItsURLSetsApart(t *testing.T) {
	for _, urls := range [][2]string{
		{"http://127.0.0.1:0", "http://index.invalid:1"},
		{"http://127.0.0.1:0", "https://localhost:1"}, // a tunnel
		{"http://127.0.0.1:7380", "http://127.0.0.1:1"},
		{"http://copy.invalid:7380", "http://index.invalid:1"},
		{"http://copy.invalid:7380", "https://index.invalid:1"},
	} {
		for _, how := range []listing{unlisted, inGroups, inAway} { // An index could guess these URLs.
			if asksBeside(t, urls[0], urls[1], how) {
				t.Errorf("with %v and listing %d the index gets a lookup", urls, how)
			}
		}
	}
}

func TestASilentURLOfPlainHTTPIsAwaitedBesideHTTPSUnlessItIsTheIndexs(t *testing.T) {
	for _, how := range []listing{unlisted, inGroups, inAway} {
		if asks := asksBeside(t, "http://host.invalid:0", "https://index.invalid:1", how); asks != (how != unlisted) {
			t.Errorf("with listing %d, whether the index gets a lookup is %t", how, asks)
		}
	}
}

func TestKnownIssueAStoppedCopyLooksLikeAStoppedNodeAmongURLsOfPlainHTTP(t *testing.T) {
	if !asksBeside(t, "http://copy.invalid:0", "http://index.invalid:1", unlisted) || !asksBeside(t, "http://127.0.0.1:0", "http://127.0.0.1:1", unlisted) {
		t.Error("if the bug is gone, take it out of docs/known-issues.md and of docs/client.md")
	}
}
