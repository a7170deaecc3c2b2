package test

import (
	"cmp"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"maps"
	"net/http"
	"net/http/httptest"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/announce/message"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
	"github.com/hushdex/hushdex/publisher"
)

// An indexer stands in for any IPNI index with one publisher. It applies a chain as it is announced, and a test decides what it passes over.
type indexer struct {
	t       *testing.T
	url     string
	network *fetch.Network

	mu sync.Mutex
	// judge returns a state for an advertisement that is not to be applied. The chain goes on unless that is "waiting".
	judge func(*fetch.Advertisement) string
	// refuse returns a status for a request that is to fail, or 0.
	refuse func(*http.Request) int
	// plain makes it answer as an indexer that knows only IPNI's requests.
	plain bool
	// plainStates makes a plain indexer give the states of IPNI's specification, which older ones lack.
	plainStates bool
	// stays, if set, must be held after every advertisement.
	stays string
	// refilling is a context whose entries it must fetch again, or see removed, before it acknowledges anything.
	refilling string
	// name is given with a chain's status.
	name string
	// forked is given with it too.
	forked time.Time
	// since, if set, is when it says that it has applied each advertisement. judgedAt has the true times.
	since    time.Time
	judgedAt map[string]time.Time
	// notResent is content that a reset has yet to count again.
	notResent string
	// backlog is what it has yet to apply.
	backlog   []*fetch.Advertisement
	addr      string
	head      cid.Cid
	last      cid.Cid // that it has applied
	client    *fetch.Client
	announces int
	states    map[string]string
	contexts  map[string][]string
	metadata  map[string][]byte
}

func newIndexer(t *testing.T) *indexer {
	x := &indexer{t: t, network: fetch.NewNetwork(fetch.Options{AllowPrivate: true})}
	x.forget()
	server := httptest.NewServer(x)
	t.Cleanup(x.network.Close)
	t.Cleanup(server.Close)
	x.url = server.URL
	return x
}

func (x *indexer) with(change func()) {
	x.mu.Lock()
	defer x.mu.Unlock()
	change()
}

func (x *indexer) forget() {
	x.judgedAt = map[string]time.Time{}
	x.head, x.announces, x.states, x.contexts, x.metadata = cid.Undef, 0, map[string]string{}, map[string][]string{}, map[string][]byte{}
}

func (x *indexer) ServeHTTP(w http.ResponseWriter, r *http.Request) {
	x.mu.Lock()
	defer x.mu.Unlock()
	if x.refuse != nil && x.refuse(r) != 0 {
		http.Error(w, "\x1b[2J"+strings.Repeat("no", 1<<16), x.refuse(r))
		return
	}
	var answer any
	switch ad, isAd := strings.CutPrefix(r.URL.Path, "/sync/status/ad/"); {
	case r.URL.Path == "/announce":
		var msg message.Message
		check(msg.UnmarshalCBOR(r.Body))
		addr, id := peer.SplitAddr(must(msg.GetAddrs())[0])
		x.client = x.network.Client(id, addr)
		x.announces++
		_ = x.read() // a run may have ended, and the next announces again
	case r.URL.Path == "/sync/status/ad":
		var asked struct{ Ads []string }
		var statuses []publisher.Status
		_ = json.NewDecoder(r.Body).Decode(&asked) // a service may stop at any time
		for _, ad := range asked.Ads {
			statuses = append(statuses, x.status(ad))
		}
		answer = map[string]any{"Statuses": statuses}
	case x.plain && isAd:
		answer = x.plainStatus(ad)
	case x.plain && strings.Count(r.URL.Path, "/") == 2 && strings.HasPrefix(r.URL.Path, "/providers/"):
		answer = map[string]any{"LastAdvertisement": x.last}
	case x.plain && strings.HasPrefix(r.URL.Path, "/providers/"):
		http.Error(w, "not a peer ID", http.StatusBadRequest)
		return
	case x.plain: // no sync is under way
	case isAd:
		answer = struct {
			publisher.Status
			Since time.Time
		}{x.status(ad), cmp.Or(x.since, x.judgedAt[ad])}
	case strings.HasSuffix(r.URL.Path, "/contexts"):
		var page publisher.ContextPage
		for _, id := range slices.Sorted(maps.Keys(x.contexts)) {
			if hex.EncodeToString([]byte(id)) >= r.FormValue("from") {
				counted := slices.DeleteFunc(slices.Clone(x.contexts[id]), func(letter string) bool { return letter == x.notResent })
				page.Contexts = append(page.Contexts, publisher.Context{
					ContextID: []byte(id), Metadata: x.metadata[id], Hashes: uint64(len(counted)), Recounting: len(counted) < len(x.contexts[id]),
				})
			}
		}
		answer = page
	case x.head.Defined():
		answer = map[string]any{"Head": x.head, "Forked": x.forked}
	}
	w.Header().Set(fetch.IndexHeader, x.name)
	if answer == nil {
		w.WriteHeader(http.StatusNoContent)
		return
	}
	_ = json.NewEncoder(w).Encode(answer)
}

func (x *indexer) status(ad string) publisher.Status {
	if x.states[ad] == "acknowledged" && x.refilling != "" || x.states[ad] == "undone" {
		return publisher.Status{State: "waiting", Provider: "p"}
	}
	return publisher.Status{Indexed: x.states[ad] == "acknowledged", State: x.states[ad]}
}

func (x *indexer) plainStatus(ad string) map[string]any {
	status := map[string]any{"Indexed": x.states[ad] == "acknowledged"}
	if x.plainStates {
		status["State"] = map[string]string{"": "unknown", "waiting": "pending", "acknowledged": "indexed", "rejected": "skipped"}[x.states[ad]]
	}
	if status["State"] == "skipped" {
		status["SkipReason"] = "decodeErr"
	}
	return status
}

func (x *indexer) read() (err error) {
	if x.head, err = x.client.Head(x.t.Context(), cid.Undef); err != nil {
		return err
	}
	var ads []*fetch.Advertisement
	for id := x.head; id.Defined() && (x.states[id.String()] == "" || x.states[id.String()] == "waiting"); id = ads[0].Previous {
		ad, err := x.client.Advertisement(x.t.Context(), id)
		if err != nil {
			return err
		}
		ads = slices.Insert(ads, 0, ad)
	}
	x.backlog = ads
	for _, ad := range ads {
		state := ""
		if x.judge != nil {
			state = x.judge(ad)
		}
		if state == "" {
			if state = "acknowledged"; x.apply(ad) != nil {
				state = "waiting"
			}
		}
		x.judgedAt[ad.CID.String()] = time.Now()
		if x.states[ad.CID.String()] = state; state == "waiting" {
			break
		}
	}
	return nil
}

func (x *indexer) apply(ad *fetch.Advertisement) error {
	if id := string(ad.ContextID); ad.Remove {
		delete(x.contexts, id)
		if id == x.refilling {
			x.refilling = ""
		}
	} else if ad.Entries.Defined() {
		piece, err := x.client.Entries(ad.Entries, fetch.Retry).Read(x.t.Context(), nil)
		if err != nil {
			return err
		}
		for _, hash := range piece.Hashes {
			x.contexts[id] = append(x.contexts[id], string(must(multihash.Decode(hash)).Digest[:1]))
		}
		x.metadata[id] = ad.Metadata
	} else if len(x.contexts[id]) > 0 {
		x.metadata[id] = ad.Metadata
	}
	if x.last = ad.CID; len(ad.Addrs) > 0 {
		x.addr = ad.Addrs[0].String()
	}
	if x.stays != "" && !slices.Contains(slices.Concat(slices.Collect(maps.Values(x.contexts))...), x.stays) {
		x.t.Errorf("%q was withdrawn, by an advertisement for %q", x.stays, ad.ContextID)
	}
	return nil
}

// letters returns a CID for each letter, which an indexer shows as that letter.
func letters(text string) (cids []string) {
	for _, letter := range text {
		cids = append(cids, cidOf(must(multihash.Encode([]byte(strings.Repeat(string(letter), 32)), multihash.SHA2_256))))
	}
	return cids
}

// expect compares the contexts with text such as "docs:c site:ab". A temporary one is shown as "replacing".
func (x *indexer) expect(want string) {
	x.t.Helper()
	var got []string
	x.with(func() {
		for id, held := range x.contexts {
			name, _, _ := strings.Cut(id, "-")
			got = append(got, fmt.Sprint(name, ":", strings.Join(slices.Compact(slices.Sorted(slices.Values(held))), "")))
		}
	})
	if slices.Sort(got); strings.Join(got, " ") != want {
		x.t.Fatalf("the index holds %q, want %q", got, want)
	}
}

// argv is a command line whose content is letters.
func (x *indexer) argv(dir, flags, content string) []string {
	return slices.Concat([]string{"publish", "--ingest", x.url, "--dir", dir}, strings.Fields(flags), letters(content))
}

func (x *indexer) publish(code int, says, dir, flags, content string) {
	x.t.Helper()
	ends(x.t, code, says, x.argv(dir, flags, content)...)
}

// passOver gives a state to the additions to contexts whose IDs start with prefix. An empty state ends that.
func (x *indexer) passOver(prefix, state string) {
	x.with(func() {
		x.judge = func(ad *fetch.Advertisement) string {
			if !ad.Remove && strings.HasPrefix(string(ad.ContextID), prefix) {
				return state
			}
			return ""
		}
	})
}
