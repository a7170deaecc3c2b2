package front

import (
	"io"
	"net/http"
	"testing"

	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

// askFlat asks in protocol 6, of a server that is too young to name providers.
func (n *testNode) askFlat(q lookup.Query) lookup.Answer {
	c, request := n.cluster, lookup.Request{Protocol: lookup.Protocol6, Claim: lookup.WantsRenewal, Queries: []lookup.Query{q}}
	frame, err := io.ReadAll(c.do(http.MethodPost, n.url+lookup.LookupPath, "", request.Append(nil)).Body)
	storetest.Must(c, err)
	var replies lookup.Replies
	replies.Reset(frame)
	reply, _ := replies.Next()
	if reply.Status != lookup.OK {
		return lookup.Answer{Status: reply.Status}
	}
	_, bucket, err := lookup.CutPreamble(reply.Bucket)
	storetest.Must(c, err)
	entries, err := bucket.AppendEntries(nil)
	storetest.Must(c, err)
	return lookup.Answer{Status: reply.Status, Entries: entries}
}

func TestEveryWayToAnAnswerGivesAFlatBucket(t *testing.T) {
	t.Parallel()
	c, owner, front := newRealCluster(t)
	sharded := newTestCluster(t, c.shards.Format) // whose processes have no records, and gather a wide prefix from two groups
	sharded.fill(50)
	for _, n := range []*testNode{owner, front, sharded.nodes[0]} {
		for _, q := range append(distinct(16, 7), everything, high) {
			n.wantAnswer(q, n.askFlat(q))
		}
	}
}

func TestProvidersAreGivenOutOnlyOnceNoOlderFrontCanAnswer(t *testing.T) {
	t.Parallel()
	c, _, front := newRealCluster(t)
	status := func(request []byte) int {
		return c.do(http.MethodPost, front.url+records.ProvidersPath, "", request).StatusCode
	}
	c.eventually("the front gives them", func() bool { return status(records.ProvidersRequest(1<<20)) == http.StatusOK })
	small, bad := status(records.ProvidersRequest(10)), status([]byte{2})
	front.versionsBehind.Store(1)
	if early := status(records.ProvidersRequest(1 << 20)); small != http.StatusUnprocessableEntity || bad != http.StatusBadRequest || early != http.StatusServiceUnavailable {
		t.Errorf("too little room gets %d, a bad request %d, and one before the cluster version has risen %d", small, bad, early)
	}
}

// A balancer sends readers to a server once it is ready, and its layout then tells them to ask for the providers.
func TestProvidersAreGivenOutAsSoonAsAServerIsReady(t *testing.T) {
	t.Parallel()
	c, _, front := newRealCluster(t)
	c.eventually("the replica is ready", func() bool { return front.real.Ready() == nil })
	fresh := c.start(&testNode{real: front.real}, false)
	defer fresh.stop()
	if status := c.do(http.MethodPost, fresh.url+records.ProvidersPath, "", records.ProvidersRequest(1<<20)).StatusCode; status != http.StatusOK {
		t.Errorf("a server that has just become ready answers %d", status)
	}
}

func TestAFrontThatHasLostItsRecordsStillAnswersAppsThatHoldTheProviders(t *testing.T) {
	t.Parallel()
	c, _, front := newRealCluster(t)
	c.eventually("the front has terms", func() bool { return front.apps.terms.Load() != nil })
	front.noRecords.Store(true)
	c.eventually("it answers", func() bool { return front.askFlat(high).Status == lookup.OK })
	front.wantAnswer(high, front.askFlat(high))
}
