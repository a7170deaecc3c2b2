package front

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"net/http"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/replicatest"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

func (n *testNode) askNamed(q lookup.Query) (lookup.Span, lookup.Bucket) {
	c, request := n.cluster, ohttp.Request{Method: http.MethodPost, Path: lookup.LookupPath, Body: lookup.AppendEncapsulatedRequest(nil, lookup.Protocol5, q)}
	response, err := ohttp.RoundTrip(c.Context(), c.client.Transport, n.url+ohttp.GatewayPath, n.keyring().Offered, request)
	storetest.Must(c, err)
	span, frame, err := lookup.CutSpan(response.Body)
	storetest.Must(c, err)
	var replies lookup.Replies
	replies.Reset(frame)
	reply, ok := replies.Next()
	if !ok || reply.Status != lookup.OK {
		c.Fatal(reply.Status, replies.Err())
	}
	return span, reply.Bucket
}

// A reader may hold any version of the records: a stale one, one from before an election, or one of a log that was rolled back.
// Each that lies in an answer's span must complete it rightly, and the last few of the live log must lie there.
func TestEveryVersionInASpanGivesTheTruth(t *testing.T) {
	t.Parallel()
	const contexts = 100
	c, random := newEmptyCluster(t, index.Compact), rand.New(rand.NewPCG(1, 1))
	mesh := c.network.Listen()
	shards := &index.Map{
		Version: 1, Format: index.Compact, Shards: []index.Shard{{Span: index.Everything, Owner: 1}},
		Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: "0", Mesh: mesh.Addr().String()}}}},
	}
	live, abandoned := replicatest.NewWithMap(t, shards), replicatest.NewWithMap(t, shards)
	ownerReplica, frontReplica, lost := live.Start("0"), live.Start("1"), abandoned.Start("0")
	first := index.Change{Providers: []index.Provider{{Number: 1, Sealed: []byte("provider")}}}
	truth := map[index.Key][]byte{}
	for g := index.Generation(1); g <= contexts; g++ {
		key := index.Key{byte(g)}
		truth[key] = sealedContext(g)
		first.Contexts = append(first.Contexts, index.Context{Generation: g, Provider: 1, Class: 1, Sealed: truth[key]})
		first.Runs = append(first.Runs, storetest.MakeRun(g, 16, []index.Key{key}))
	}
	var versions []*records.Version
	change := func(from *replicatest.Node, catalogs ...*replicatest.Catalog) {
		g := 1 + index.Generation(random.IntN(contexts))
		sealed := sealedContext(index.Generation(random.Uint32()))
		for _, catalog := range catalogs {
			if catalog.Publish(index.Change{Contexts: []index.Context{{Generation: g, Provider: 1, Class: 1, Sealed: sealed}}}); catalog == live {
				truth[index.Key{byte(g)}] = sealed
			}
		}
		held, own := records.NewCopy(1<<20), from.Records()
		defer own.Release()
		update, err := records.Respond(nil, own, held.Request())
		storetest.Must(t, err)
		_, err = held.Update(update)
		storetest.Must(t, err)
		versions = append(versions, held.Current())
	}
	live.Publish(first)
	abandoned.Publish(first)
	for range 5 {
		change(ownerReplica, live, abandoned)
	}
	for range 10 {
		change(lost, abandoned)
	}
	owner, front := c.start(&testNode{real: ownerReplica.Replica, mesh: mesh}, false), c.start(&testNode{real: frontReplica.Replica}, false)
	t.Cleanup(func() { front.stop(); owner.stop() }) // before their replicas
	if span, _ := front.askNamed(everything); !span.IsZero() {
		t.Errorf("a front that has just started names records as of %+v, which no gateway may have yet", span)
	}
	for _, n := range []*testNode{owner, front} {
		n.place()
		n.gateways.namesFrom.Store(0) // which skips the pause after a start
	}
	c.eventually("both name records", func() bool { return !owner.naming().span.IsZero() && !front.naming().span.IsZero() })

	for step := range 30 {
		if step%7 == 0 {
			live.Epoch++
		}
		change(ownerReplica, live)
		for _, n := range []*testNode{owner, front} {
			span, bucket := n.askNamed(everything)
			for i, v := range versions {
				where := fmt.Sprintf("step %d at %s, version %+v, span %+v", step, n.name, v.Held().Mark, span)
				if within := span.Contains(v.Held().Mark); !within && i >= len(versions)-min(step, 2)-1 {
					t.Fatalf("%s: a recent version is outside", where)
				} else if !within {
					continue
				}
				entries, err := bucket.AppendEntries(nil)
				storetest.Must(t, err)
				if len(entries) != contexts || len(bucket) > contexts*3*lookup.NamedEntrySize {
					t.Fatalf("%s: %d entries in %d bytes", where, len(entries), len(bucket))
				}
				storetest.Must(t, v.Resolve(entries))
				for _, e := range entries {
					if !bytes.Equal(e.Context, truth[e.Key]) {
						t.Fatalf("%s: context %d has another record", where, e.Key[0])
					}
				}
			}
		}
	}

	t.Log("soon after its start, a front names nothing while a copy is being downloaded")
	var large index.Change
	for g := index.Generation(1); g <= contexts; g++ {
		large.Contexts = append(large.Contexts, index.Context{Generation: contexts + g, Provider: 1, Class: 1, Sealed: make([]byte, 4<<10)})
	}
	live.Publish(large)
	download := ohttp.Request{Method: http.MethodPost, Path: records.Path, Body: records.NewCopy(1 << 20).Request()}
	for _, age := range []time.Duration{restartLasts, 0} {
		front.forwarder.baseline.startedAt.Store(time.Now().Add(-age).UnixNano())
		_, err := ohttp.RoundTrip(t.Context(), c.client.Transport, front.url+ohttp.GatewayPath, front.keyring().Offered, download)
		storetest.Must(t, err)
		if span, _ := front.askNamed(everything); span.IsZero() != (age == 0) {
			t.Errorf("%v after its start, the span is %+v", age, span)
		}
	}

	t.Log("a front whose records stand still names nothing, and leaves updates to others")
	front.gateways.namesFrom.Store(0)
	frontReplica.Lag()
	change(ownerReplica, live)
	c.eventually("the front finds that it is behind", func() bool { span, _ := front.askNamed(everything); return span.IsZero() })
	if update, err := ohttp.RoundTrip(t.Context(), c.client.Transport, front.url+ohttp.GatewayPath, front.keyring().Offered, download); update.Status != http.StatusServiceUnavailable {
		t.Errorf("it gives an update: %d, %v", update.Status, err)
	}
}
