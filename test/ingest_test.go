package test

import (
	"errors"
	"fmt"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime"
	"github.com/ipni/go-libipni/find/model"
	"github.com/ipni/go-libipni/ingest/schema"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestChains(t *testing.T) {
	t.Parallel()
	inEachFormat(t, func(t *testing.T, c *local.Cluster) {
		for name, story := range map[string]func(*testing.T, *reader, []string){
			"life of a context":      lifeOfAContext,
			"providers are separate": providersAreSeparate,
			"forgeries":              forgeries,
			"truthful status":        truthfulStatus,
			"superseded":             superseded,
		} {
			t.Run(name, func(t *testing.T) { story(t, readerOf(t, c), c.URLs(auth.Ingest)) })
		}
	})
}

// Acknowledged means visible, so no lookup in these stories waits for its answer to change.
func lifeOfAContext(t *testing.T, r *reader, ingest []string) {
	p := newProvider(t, "", ingest[0])
	first, second, third := p.hashes(100), p.hashes(50), p.hashes(50)
	r.expect(first)

	p.add("films", "m1", first)
	p.publish()
	r.expect(first, p.record("films", "m1"))
	r.expect(second)

	t.Log("extend it with repeats in new chunks, announced in JSON to the other worker")
	both := slices.Concat(second, first)
	p.ingest = ingest[1]
	p.add("films", "m1", slices.Concat(both, second))
	p.announceJSON()
	p.await(p.head, "acknowledged")
	r.expect(both, p.record("films", "m1"))

	t.Log("change its metadata, then the provider's addresses")
	p.add("films", "m2", nil)
	p.publish()
	r.expect(both, p.record("films", "m2"))
	p.addrs = p.newAddrs()
	p.add("", "", nil)
	p.publish()
	r.expect(both, p.record("films", "m2"))

	t.Log("remove it, and not another context with some of its hashes")
	p.add("music", "m3", second)
	p.publish()
	r.expect(second, p.record("films", "m2"), p.record("music", "m3"))
	p.remove("films")
	p.publish()
	r.expect(first)
	r.expect(second, p.record("music", "m3"))

	t.Log("use its ID again, which revives nothing until the old entries are advertised again")
	p.add("films", "m4", third)
	p.publish()
	r.expect(first)
	r.expect(third, p.record("films", "m4"))
	p.add("films", "m4", first)
	p.publish()
	r.expect(first, p.record("films", "m4"))
}

func providersAreSeparate(t *testing.T, r *reader, ingest []string) {
	p, q := newProvider(t, "p", ingest[0]), newProvider(t, "q", ingest[1])
	hashes := p.hashes(100)
	p.add("shared", "from p", hashes)
	q.add("shared", "from q", hashes) // the same blocks, and so the same link
	p.publish()
	q.publish()
	r.expect(hashes, p.record("shared", "from p"), q.record("shared", "from q"))
	p.remove("shared")
	p.publish()
	r.expect(hashes, q.record("shared", "from q"))
}

func forgeries(t *testing.T, r *reader, ingest []string) {
	p, other := newProvider(t, "p", ingest[0]), newProvider(t, "other", ingest[0])
	kept, forged, later := p.hashes(20), p.hashes(20), p.hashes(20)

	t.Log("a real removal with another context ID, under another publisher's head")
	removal := p.draft("gone", "", schema.NoEntries, true)
	removal.ContextID = []byte("kept")
	p.add("kept", "m", kept)
	p.publish()
	other.extend(removal)
	other.announce()
	if other.await(other.head, "rejected").Reason == "" {
		t.Error("no reason is given")
	}
	r.expect(kept, p.record("kept", "m"))

	t.Log("a bad signature, after which the chain goes on")
	ad := p.draft("forged", "m", p.entries(forged), false)
	ad.Metadata = []byte("changed")
	bad := p.extend(ad)
	old := p.add("later", "m", later)
	p.publish()
	p.await(bad, "rejected")
	r.expect(forged)
	r.expect(later, p.record("later", "m"))

	t.Log("an old head, served and announced again")
	newest := p.remove("later")
	p.publish()
	p.head = old
	p.publisher.SetRoot(old)
	p.publish()
	p.head = newest
	p.add("kept", "m2", nil)
	p.publish()
	r.expect(later)
}

func truthfulStatus(t *testing.T, r *reader, ingest []string) {
	p, healthy := newProvider(t, "p", ingest[0]), newProvider(t, "healthy", ingest[0])
	if status := must(get(ingest[0] + "/providers/" + p.id.String())).StatusCode; status != http.StatusNotFound {
		t.Errorf("an unknown provider gives %d", status)
	}
	hashes, behind := p.hashes(100), p.hashes(10)
	first := p.add("first", "m", p.hashes(10))
	p.await(first, "unknown")
	p.publish()

	t.Log("entries that are slow, and then fail")
	answer := make(chan struct{})
	fail := sync.OnceFunc(func() { close(answer) })
	defer fail()
	link := p.entries(hashes)
	p.faults.Store(link, func() error {
		<-answer
		return errors.New("the disk is away")
	})
	stuck := p.extend(p.draft("stuck", "m", link, false))
	next := p.add("behind", "m", behind)
	p.announce()
	p.await(next, "queued")
	fail()
	if p.await(stuck, "waiting").Reason == "" {
		t.Error("no reason is given")
	}
	for _, url := range ingest {
		localtest.Eventually(t, func() error {
			info, err := getJSON[model.ProviderInfo](url + "/providers/" + p.id.String())
			if err == nil && (info.LastAdvertisement != first || info.Lag != 2 || info.LastError == "" || info.LastAdvertisementTime == "") {
				return fmt.Errorf("the provider is %+v", info)
			}
			return err
		})
	}
	r.expect(behind)
	healthy.add("other", "m", healthy.hashes(10))
	healthy.publish()

	t.Log("the chain resumes by itself")
	p.faults.Delete(link)
	p.await(next, "acknowledged")
	r.expect(hashes, p.record("stuck", "m"))
	listed := must(getJSON[[]model.ProviderInfo](ingest[1] + "/providers"))
	i := slices.IndexFunc(listed, func(info model.ProviderInfo) bool { return info.AddrInfo.ID == p.id })
	if i < 0 || listed[i].LastAdvertisement != next || listed[i].Lag != 0 {
		t.Errorf("provider %s among %+v", p.id, listed)
	}
}

func superseded(t *testing.T, r *reader, ingest []string) {
	p := newProvider(t, "", ingest[0])
	withdrawn := p.hashes(10)
	link := p.entries(withdrawn)
	p.faults.Store(link, func() error { return ipld.ErrNotExists{} })
	ad := p.extend(p.draft("withdrawn", "m", link, false))
	p.remove("withdrawn")
	p.publish()
	p.await(ad, "superseded")
	r.expect(withdrawn)
}

func TestAChainResumesAfterItsWorkersCrash(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{})
	p := newProvider(t, "", c.URLs(auth.Ingest)[0])
	early, late, unannounced := p.hashes(200), p.hashes(200), p.hashes(10)
	done := p.add("early", "m", early)
	p.publish()

	reached, release := make(chan struct{}), make(chan struct{})
	lastChunk := p.entries(late[:chunkSize])
	p.faults.Store(lastChunk, func() error {
		p.faults.Delete(lastChunk)
		close(reached)
		<-release
		return nil
	})
	p.add("late", "m", late)
	p.announce()
	<-reached
	for _, worker := range c.Role(auth.Ingest) {
		worker.Kill()
	}
	close(release)
	p.faults.Store(p.entries(early), func() error {
		t.Errorf("the entries of %s were fetched again", done)
		return nil
	})

	// Nobody announces again, so only polling finds this one.
	p.add("unannounced", "m", unannounced)
	for _, worker := range c.Role(auth.Ingest) {
		check(worker.Start())
	}
	p.await(p.head, "acknowledged")
	r := readerOf(t, c)
	r.expect(early, p.record("early", "m"))
	r.expect(late, p.record("late", "m"))
	r.expect(unannounced, p.record("unannounced", "m"))
}

func TestARestartedWorkerDoesNotWalkALongChainAgain(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3})
	worker := c.Role(auth.Ingest)[0]
	for _, other := range c.Role(auth.Ingest)[1:] {
		other.Stop()
	}
	p := newProvider(t, "", worker.URL)
	hashes := p.hashes(1000)
	var ads []cid.Cid
	for i := range hashes {
		ads = append(ads, p.add(strconv.Itoa(i), "m", hashes[i:i+1]))
	}
	missing := p.entries(hashes[300:301])
	p.faults.Store(missing, func() error { return errors.New("not yet") })
	p.announce()
	p.await(ads[299], "acknowledged")

	worker.Kill()
	p.faults.Delete(missing)
	p.faults.Store(linkTo(ads[900]), func() error {
		t.Error("an advertisement was fetched again")
		return nil
	})
	startAll(t, worker)
	p.await(p.head, "acknowledged")
	r := readerOf(t, c)
	for i := 0; i < len(hashes); i += 25 {
		r.expect(hashes[i:i+1], p.record(strconv.Itoa(i), "m"))
	}
}
