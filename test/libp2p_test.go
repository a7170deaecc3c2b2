package test

import (
	"errors"
	"fmt"
	"testing"

	hamt "github.com/ipld/go-ipld-adl-hamt"
	"github.com/ipld/go-ipld-prime"
	ipldschema "github.com/ipld/go-ipld-prime/schema"
	"github.com/ipni/go-libipni/announce/message"
	"github.com/ipni/go-libipni/announce/p2psender"
	"github.com/ipni/go-libipni/dagsync/ipnisync"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

func TestAHAMTGossipedAndServedOnlyOverLibp2p(t *testing.T) {
	t.Parallel()
	p := newProvider(t, "p2p", "")
	host := must(libp2p.New(libp2p.Identity(p.key), libp2p.ListenAddrStrings("/ip4/127.0.0.1/tcp/0"), libp2p.DisableRelay()))
	defer host.Close()
	check(p.publisher.Close())
	p.publisher = must(ipnisync.NewPublisher(p.links, p.key, ipnisync.WithStreamHost(host)))
	gossip := must(p2psender.New(host, "/indexer/ingest/mainnet"))
	defer gossip.Close()
	c := localtest.Start(t, local.Options{Nodes: 3, Prepare: func(process *local.Process) {
		if process.Role == auth.Ingest {
			process.Argv = append(process.Argv, "--gossip-peer", fmt.Sprintf("%s/p2p/%s", host.Addrs()[0], p.id))
		}
	}})
	p.ingest = c.URLs(auth.Ingest)[0]

	hashes := p.hashes(500)
	builder := hamt.NewBuilder(hamt.Prototype{BitWidth: 3, BucketSize: 2}).WithLinking(p.links, schema.Linkproto)
	set := must(builder.BeginMap(0))
	for _, hash := range hashes {
		check(set.AssembleKey().AssignBytes(hash))
		check(set.AssembleValue().AssignBool(true))
	}
	check(set.Finish())
	root := must(p.links.Store(ipld.LinkContext{}, schema.Linkproto, hamt.Build(builder).Substrate().(ipldschema.TypedNode).Representation()))
	ad := p.extend(p.draft("set", "metadata", root, false))

	localtest.Eventually(t, func() error { // what is sent before a worker subscribes is lost
		m := message.Message{Cid: ad, ExtraData: p.bytes(8)}
		m.SetAddrs(host.Addrs())
		check(gossip.Send(t.Context(), m))
		if status, _ := getJSON[adStatus](p.ingest + "/sync/status/ad/" + ad.String()); status.State == "" || status.State == "unknown" {
			return errors.New("no worker has heard the announce")
		}
		return nil
	})
	p.await(ad, "acknowledged")
	readerOf(t, c).expect(hashes, p.record("set", "metadata"))
}
