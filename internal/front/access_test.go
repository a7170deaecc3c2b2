package front

import (
	"bytes"
	"context"
	"fmt"
	"net/http"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// setReaders gives some nodes the next shard map.
func setReaders(nodes []*testNode, readers index.Readers) {
	next := *nodes[0].Map()
	next.Version, next.Readers = next.Version+1, readers
	for _, n := range nodes {
		n.oldMap.Store(&next)
		n.place()
	}
}

// answers reports whether every query is answered to a reader with a token, or with none if that is empty.
func (n *testNode) answers(token string, queries ...lookup.Query) bool {
	request, _ := http.NewRequest(http.MethodPost, n.url+lookup.LookupPath, bytes.NewReader(lookup.AppendRequest(nil, queries)))
	request.Header.Set("Authorization", "Bearer "+token)
	response, err := n.cluster.client.Do(request)
	if err != nil {
		n.cluster.Fatal(err)
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return false
	}
	all := true
	for _, a := range n.cluster.allAnswers(len(queries), nil, response.Body) {
		all = all && a.Status == lookup.OK
	}
	return all
}

func TestAFloorHoldsAtTheDisksBehindAFront(t *testing.T) {
	for _, floor := range []uint32{400, 0} {
		synctest.Test(t, func(t *testing.T) {
			front, token, queries := slowLowerGroup(t, 2*time.Millisecond, true), access.NewToken(), distinct(3000, 16)
			setReaders(front.cluster.nodes, index.Readers{Keys: []index.ReaderKey{{Name: "r", Hash: access.Hash(token), Floor: floor}}})
			var flood sync.WaitGroup
			var refused atomic.Int64
			end := time.Now().Add(4 * time.Second)
			for i := range 250 {
				flood.Go(func() {
					for ; time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
						if front.lookUpAs(fmt.Sprint("192.0.2.", i), queries[8+8*i:][:8]...) != lookup.OK {
							refused.Add(1)
						}
					}
				})
			}
			late, asked := 0, 0
			for time.Sleep(2 * time.Second); time.Now().Before(end); time.Sleep(20 * time.Millisecond) {
				began := time.Now()
				if asked++; !front.answers(token, queries[:8]...) || time.Since(began) > 40*time.Millisecond {
					late++
				}
			}
			if flood.Wait(); refused.Load() == 0 || (late == 0) != (floor > 0) {
				t.Errorf("with a floor of %d, %d of %d requests were late or refused, and %d of the flood's were refused", floor, late, asked, refused.Load())
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestNodesRefuseAFrontThatHasMissedARevocation(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, query := newTestCluster(t, index.Compact), distinct(1, 16)
		owners, stale := c.nodes[:3], c.nodes[3]
		time.Sleep(time.Second)
		if setReaders(owners, index.Readers{KeysOnly: true, NarrowedAt: 2}); owners[0].answers("", query...) || !stale.answers("", query...) {
			t.Error("at first, only the nodes' own readers are to be turned away")
		}
		if time.Sleep(access.Grace); stale.answers("", query...) {
			t.Error("the front still gets answers by its old list")
		}
		time.Sleep(time.Minute)
	})
}

func TestANodeThatLearnsOfARevocationLateGivesNoGrace(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, query := newTestCluster(t, index.Compact), distinct(1, 16)
		owners, stale := c.nodes[:3], c.nodes[3]
		time.Sleep(time.Second)
		for _, n := range owners {
			n.notReady.Store(true)
		}
		time.Sleep(10 * time.Second)
		setReaders(owners, index.Readers{KeysOnly: true, NarrowedAt: 2})
		for _, n := range owners {
			n.notReady.Store(false)
		}
		if stale.answers("", query...) {
			t.Error("the front gets answers by its old list")
		}
		time.Sleep(time.Minute)
	})
}

// keyed gives a cluster one key, and returns its token and its account at the first node.
func keyed(c *testCluster, floor, ceiling uint32) (string, *access.Account) {
	token := access.NewToken()
	time.Sleep(time.Second)
	setReaders(c.nodes, index.Readers{Keys: []index.ReaderKey{{Name: "r", Hash: access.Hash(token), Floor: floor, Cap: ceiling}}})
	account, _ := c.nodes[0].accounts.Identify("Bearer " + token)
	return token, account
}

func TestOnlyTheLookupsPastACapAreRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.Compact)
		token, _ := keyed(c, 0, 100)
		if c.nodes[0].answers(token, distinct(1000, 16)...) {
			t.Error("1,000 lookups at once pass a cap of 100")
		}
		if use := c.nodes[0].accounts.Report().Readers[0]; use.Lookups != 1000 || use.OverCap != 850 || use.Refused != 0 {
			t.Errorf("the counts are %+v", use)
		}
		if time.Sleep(time.Second); !c.nodes[0].answers(token, distinct(100, 16)...) {
			t.Error("a second later, the reader is refused within its cap")
		}
		time.Sleep(time.Minute)
	})
}

func TestLargeAnswersTakeMoreOfAFloor(t *testing.T) {
	for name, q := range map[string]lookup.Query{
		"usual": {Key: index.Key{1}, Bits: 10}, "short prefix": {Key: index.Key{1}, Bits: 7}, "crowded": {Key: index.Key{2}, Bits: index.KeyBits},
	} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, index.Compact)
			c.fill(30_000)
			var crowd []store.Match
			for i := range 1500 {
				crowd = append(crowd, match(index.Key{2}, index.ProviderNumber(i), index.Generation(i)))
			}
			c.add(crowd...)
			token, account := keyed(c, 60, 0)
			if !c.nodes[0].answers(token, slices.Repeat([]lookup.Query{q}, 50)...) {
				t.Fatalf("%s: no answer", name)
			}
			if _, assured := account.Admit(1, access.Size{}, nil, time.Now()); assured != (name == "usual") {
				t.Errorf("%s: after 50 lookups, the next is within a floor of 60: %v", name, assured)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestNoAnswerLeavesForAKeyThatWasRevokedWhileItWasRead(t *testing.T) {
	for _, asked := range []int{0, 3} { // an owner, and a node that passes the lookup on
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, index.Compact)
			token, _ := keyed(c, 0, 0)
			for _, n := range c.nodes {
				n.beforeFind.Store(new(func(index.Range) { c.nodes[asked].oldMap.Store(c.shards) }))
			}
			if c.nodes[asked].answers(token, low) {
				t.Errorf("node %d answers", asked)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestRetriesOfMetadataKeepTheirAccount(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		token, _ := keyed(c, 0, 10)
		n, ask := c.nodes[0], samples["GET "+metadataPath][0].answered
		var readers sync.WaitGroup
		began := time.Now()
		for range 65 {
			readers.Go(func() {
				if !ask(n, n.url, token) {
					t.Error("a request was refused, which its reader takes for a removal")
				}
			})
		}
		if readers.Wait(); time.Since(began) < 4*time.Second {
			t.Errorf("65 lookups under a cap of 10 took %v", time.Since(began))
		}

		refuse := func(refusing bool) {
			for _, n := range c.nodes {
				n.noLease.Store(refusing)
			}
		}
		refuse(true)
		time.AfterFunc(10*time.Second, func() { setReaders(c.nodes, index.Readers{}); refuse(false) })
		if ask(n, n.url, token) {
			t.Error("a key that was revoked while its request waited gets an answer")
		}
		time.Sleep(time.Minute)
	})
}

func TestWideLookupsTakeMoreOfACap(t *testing.T) {
	wide := lookup.AppendRequest(nil, []lookup.Query{{Key: index.Key{1}, Bits: 7}}) // 234 keys, and so 3 lookups
	for _, s := range []sample{plainSample("POST", lookup.LookupPath, wide, 1), encapsulatedSample(lookup.LookupPath, wide, 1)} {
		synctest.Test(t, func(t *testing.T) {
			c := newTestCluster(t, index.Compact)
			c.fill(30_000)
			token, _ := keyed(c, 0, 20)
			answered := 0
			for range 30 {
				if s.answered(c.nodes[0], c.nodes[0].url, token) {
					answered++
				}
			}
			if answered != 10 {
				t.Errorf("30 tokens have paid for %d wide lookups", answered)
			}
			time.Sleep(time.Minute)
		})
	}
}

func TestPastACapMetadataGoesBeforeNewLookups(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newTestCluster(t, index.IPNI)
		token, _ := keyed(c, 0, 2)
		n := c.nodes[0]
		flooding, stop := context.WithCancel(t.Context())
		var readers sync.WaitGroup
		readers.Go(func() {
			for ; flooding.Err() == nil; time.Sleep(10 * time.Millisecond) {
				samples["GET "+encryptedPath][0].answered(n, n.url, token)
			}
		})
		time.Sleep(3*time.Second + 25*time.Millisecond)
		for range 5 {
			began := time.Now()
			if !samples["GET "+metadataPath][0].answered(n, n.url, token) || time.Since(began) > time.Second {
				t.Errorf("a request was refused or put off, for %v", time.Since(began))
			}
		}
		stop()
		readers.Wait()
		time.Sleep(time.Minute)
	})
}
