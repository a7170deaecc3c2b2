package fetch

import (
	"bytes"
	"context"
	"log/slog"
	"sync"
	"time"

	"github.com/ipni/go-libipni/announce/gossiptopic"
	"github.com/ipni/go-libipni/announce/message"
	"github.com/libp2p/go-libp2p/core/host"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/outside"
)

// DefaultTopic is where the public IPNI network gossips its announces.
const DefaultTopic = "/indexer/ingest/mainnet"

const redialInterval = 5 * time.Second

// Gossip joins a gossipsub topic through peers, which the operator chose, and
// delivers its announces one at a time until ctx ends. While deliver is busy,
// each publisher's newest one waits.
func (n *Network) Gossip(ctx context.Context, log *slog.Logger, peers []peer.AddrInfo, topicName string, deliver func(Announce)) error {
	// This host is not the one that fetches, so no announce can add an address
	// to a chosen peer.
	g := gater{guard: n.guard, chosen: map[peer.ID]bool{}}
	for _, p := range peers {
		g.chosen[p.ID] = true
	}
	h, err := newHost(g)
	if err != nil {
		return err
	}
	defer h.Close()
	topic, leave, err := gossiptopic.MakeTopic(h, topicName)
	if err != nil {
		return err
	}
	defer leave()
	subscription, err := topic.Subscribe()
	if err != nil {
		return err
	}

	ctx, cancel := context.WithCancel(ctx)
	var wg sync.WaitGroup
	defer wg.Wait()
	defer cancel()
	for _, p := range peers {
		wg.Go(func() { stayConnected(ctx, log, h, p) })
	}
	queue := newAnnounceQueue()
	wg.Go(func() { queue.run(ctx, deliver) })
	for {
		msg, err := subscription.Next(ctx)
		if ctx.Err() != nil {
			return nil
		}
		if err != nil {
			return err
		}
		announce, err := decodeGossip(msg.GetFrom(), msg.Data)
		if err != nil {
			log.Debug("dropped a gossiped announce", "error", err)
			continue
		}
		if len(announce.Addrs) == 0 {
			announce.Addrs = Shortlist(h.Peerstore().Addrs(announce.Publisher))
		}
		if !queue.add(announce) {
			log.Debug("dropped a gossiped announce, since too many are waiting", "publisher", announce.Publisher)
		}
	}
}

func stayConnected(ctx context.Context, log *slog.Logger, h host.Host, p peer.AddrInfo) {
	h.ConnManager().Protect(p.ID, "gossip")
	for reported := false; ; {
		// Forcing the dial skips libp2p's own back-off, which grows to five minutes.
		err := h.Connect(network.WithForceDirectDial(ctx, "gossip"), p)
		if err != nil && !reported && ctx.Err() == nil {
			log.Warn("cannot reach a gossip peer, and will keep trying", "peer", p.ID, "error", err)
		}
		reported = err != nil
		select {
		case <-ctx.Done():
			return
		case <-time.After(redialInterval):
		}
	}
}

// decodeGossip decodes a message whose author is the publisher, or an indexer
// that passes on what it heard over HTTP.
func decodeGossip(author peer.ID, data []byte) (Announce, error) {
	var msg message.Message
	err := msg.UnmarshalCBOR(bytes.NewReader(data))
	if err == nil && msg.OrigPeer != "" {
		author, err = outside.Peer(msg.OrigPeer)
	}
	if err != nil {
		return Announce{}, failure(errAnnounce, err)
	}
	return newAnnounce(msg, author)
}
