package fetch

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"net/http"
	"net/http/httptest"
	"net/url"
	"slices"
	"strings"
	"testing"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/announce/httpsender"
	"github.com/ipni/go-libipni/announce/message"
	"github.com/ipni/go-libipni/announce/p2psender"
	"github.com/libp2p/go-libp2p/core/network"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/p2p/net/swarm"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/platform/fuzzing"
)

func announceOf(head cid.Cid, addrs ...string) message.Message {
	msg := message.Message{Cid: head}
	for _, addr := range addrs {
		msg.Addrs = append(msg.Addrs, multiaddr.StringCast(addr).Bytes())
	}
	return msg
}

func cborOf(msg message.Message) []byte {
	var buf bytes.Buffer
	check(msg.MarshalCBOR(&buf))
	return buf.Bytes()
}

func TestAnnouncesFromTheStockSender(t *testing.T) {
	const web, stream = "/dns4/a.example/https/http-path/x", "/dns4/a.example/tcp/1"
	id, head := newIdentity(1).id, linkFor(false)
	got := make(chan Announce, 1)
	server := httptest.NewServer(http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) {
		got <- must(DecodeAnnounce(r.Header.Get("Content-Type"), must(io.ReadAll(r.Body))))
	}))
	defer server.Close()
	sender := must(httpsender.New([]*url.URL{must(url.Parse(server.URL))}, id))
	for _, send := range []func(context.Context, message.Message) error{sender.Send, sender.SendJson} {
		check(send(t.Context(), announceOf(head, stream, web, web)))
		if a := <-got; a.Publisher != id || a.Head != head || fmt.Sprint(a.Addrs) != "["+web+" "+stream+"]" {
			t.Errorf("got %+v", a)
		}
	}
}

func TestUnusableAddressesDoNotCrowdOutAGoodOne(t *testing.T) {
	const good = "/dns4/a.example/tcp/1"
	suffix := "/p2p/" + newIdentity(1).id.String()
	for _, form := range []string{
		"/ip4/10.0.0.%d/tcp/80/http", "/ip6/fe80::%d/tcp/1", "/ip4/0.0.0.0/tcp/%d/http", "/dns4/a.example/udp/%d/quic-v1/webtransport",
	} {
		var addrs []string
		for i := range 2 * maxOffered {
			addrs = append(addrs, fmt.Sprintf(form, i+1)+suffix)
		}
		msg := announceOf(linkFor(false), append(addrs, good+suffix)...)
		msg.Addrs = slices.Insert(msg.Addrs, 0, []byte{4, 1}) // a truncated address
		if a, err := DecodeAnnounce("", cborOf(msg)); err != nil || a.Addrs[0].String() != good {
			t.Errorf("%s: got %v, %v", form, a.Addrs, err)
		}
	}
}

func TestBadAnnouncesAreRefused(t *testing.T) {
	head, addr := linkFor(false), "/dns4/a.example/https"
	for reason, body := range map[string][]byte{
		"needs an address": cborOf(announceOf(head)),
		"/p2p/":            cborOf(announceOf(head, addr)),
		"more than one":    cborOf(announceOf(head, addr+"/p2p/"+newIdentity(1).id.String(), addr+"/p2p/"+newIdentity(2).id.String())),
		"cannot decode":    []byte("hello"),
		"1048576 bytes":    make([]byte, MaxAnnounceSize+1),
		"no CID":           []byte(`{}`),
		"512 characters":   []byte(`{"Cid":{"/":"z` + strings.Repeat("2", 900_000) + `"}}`),
	} {
		contentType := map[bool]string{true: "application/json; charset=utf-8"}[body[0] == '{']
		if _, err := DecodeAnnounce(contentType, body); err == nil || !strings.Contains(err.Error(), reason) {
			t.Errorf("%s: got %v", reason, err)
		}
	}
}

func TestGossipFromTheStockSender(t *testing.T) {
	author, origin := newIdentity(1), newIdentity(2)
	h := author.host(t, "/ip4/127.0.0.1/tcp/0")
	sender := must(p2psender.New(h, DefaultTopic))
	defer sender.Close()

	n := NewNetwork(Options{}) // a peer that the operator chose passes the guard
	defer n.Close()
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	got, done := make(chan Announce, 1000), make(chan error)
	go func() {
		done <- n.Gossip(ctx, slog.New(slog.DiscardHandler), []peer.AddrInfo{{ID: h.ID(), Addrs: h.Addrs()}}, DefaultTopic, func(a Announce) { got <- a })
	}()

	own, relayed := announceOf(linkFor(false)), announceOf(linkFor(true), "/dns4/origin.example/https")
	relayed.OrigPeer = origin.id.String()
	heard := map[peer.ID]Announce{}
	for i := 0; len(heard) < 2; i++ { // what is sent before the subscription arrives is lost
		for _, msg := range []message.Message{own, relayed} {
			msg.ExtraData = fmt.Append(nil, i)
			check(sender.Send(ctx, msg))
		}
		select {
		case a := <-got:
			heard[a.Publisher] = a
		case err := <-done:
			t.Fatalf("heard only %v: %v", heard, err)
		case <-time.After(100 * time.Millisecond):
		}
	}
	stop()
	check(<-done)
	if a := heard[author.id]; a.Head != own.Cid || !slices.ContainsFunc(a.Addrs, h.Addrs()[0].Equal) {
		t.Errorf("the author's own: %+v", a)
	}
	if a := heard[origin.id]; a.Head != relayed.Cid || fmt.Sprint(a.Addrs) != "[/dns4/origin.example/https]" {
		t.Errorf("relayed: %+v", a)
	}
}

func TestGossipPeerIsDialedWhateverLibp2psBackOff(t *testing.T) {
	peerHost, h := newIdentity(1).host(t, "/ip4/127.0.0.1/tcp/0"), must(newHost(gater{guard: anywhere}))
	defer h.Close()
	for range 30 { // as after a long outage
		h.Network().(*swarm.Swarm).Backoff().AddBackoff(peerHost.ID(), peerHost.Addrs()[0])
	}
	ctx, stop := context.WithTimeout(t.Context(), time.Minute)
	defer stop()
	h.Network().Notify(&network.NotifyBundle{ConnectedF: func(network.Network, network.Conn) { stop() }})
	stayConnected(ctx, slog.New(slog.DiscardHandler), h, peer.AddrInfo{ID: peerHost.ID(), Addrs: peerHost.Addrs()})
	if !errors.Is(ctx.Err(), context.Canceled) {
		t.Error("the peer is up, and was not dialed in a minute")
	}
}

func FuzzAnnounce(f *testing.F) {
	id := newIdentity(1).id
	msg := announceOf(linkFor(false), "/ip4/192.0.2.1/tcp/80/http/http-path/a/p2p/"+id.String())
	msg.OrigPeer = id.String()
	f.Add(cborOf(msg))
	f.Add(must(json.Marshal(msg)))
	f.Fuzz(func(t *testing.T, body []byte) {
		defer fuzzing.Bound(t, len(body))()
		_, _ = decodeGossip(id, body)
		for _, contentType := range []string{"", "application/json"} {
			a, err := DecodeAnnounce(contentType, body)
			if err == nil && (a.Publisher == "" || !a.Head.Defined() || len(a.Addrs) > maxOffered) {
				t.Fatalf("accepted %+v", a)
			}
			for _, addr := range a.Addrs {
				_, _ = new(Network).webRoute(addr)
			}
		}
	})
}

func TestABurstOfGossipKeepsNoOtherAnnounceOut(t *testing.T) {
	q, busy, moved := newAnnounceQueue(), Announce{Publisher: "busy"}, Announce{Publisher: "moved"}
	for n := range 2 * maxQueuedAnnounces {
		busy.Head = linkFor(n > 0)
		q.add(busy)
	}
	for _, addr := range []string{"/dns4/own.example/https", "/dns4/stranger.example/https"} {
		moved.Addrs = []multiaddr.Multiaddr{multiaddr.StringCast(addr)}
		q.add(moved)
	}
	ctx, stop := context.WithCancel(t.Context())
	defer stop()
	var got []Announce
	q.run(ctx, func(a Announce) {
		if got = append(got, a); len(q.order) == 0 {
			stop()
		}
	})
	if len(got) != 3 || got[0].Head != busy.Head {
		t.Fatalf("%d were delivered, the first with head %s", len(got), got[0].Head)
	}
}
