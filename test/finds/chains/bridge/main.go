// Command bridge puts an HTTP publisher on libp2p, and gossips announces for it.
// It prints its addresses as one line, and then gossips each CID that it reads from its input.
package main

import (
	"bufio"
	"bytes"
	"context"
	"crypto/ed25519"
	"flag"
	"fmt"
	"log"
	"net/http"
	"net/http/httputil"
	"net/url"
	"os"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/announce/gossiptopic"
	"github.com/ipni/go-libipni/announce/message"
	"github.com/libp2p/go-libp2p"
	"github.com/libp2p/go-libp2p/core/crypto"
	libp2phttp "github.com/libp2p/go-libp2p/p2p/http"
	"github.com/libp2p/go-libp2p/p2p/net/gostream"
)

func must[T any](v T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return v
}

func main() {
	seed := flag.String("seed", "", "32 characters from which the key is made")
	listen := flag.String("listen", "", "multiaddr to listen on")
	backend := flag.String("backend", "", "URL of the HTTP publisher")
	flag.Parse()
	key := must(crypto.UnmarshalEd25519PrivateKey(ed25519.NewKeyFromSeed([]byte(*seed))))
	h := must(libp2p.New(libp2p.Identity(key), libp2p.ListenAddrStrings(*listen), libp2p.DisableRelay()))
	go func() {
		panic(http.Serve(must(gostream.Listen(h, libp2phttp.ProtocolIDForMultistreamSelect)), httputil.NewSingleHostReverseProxy(must(url.Parse(*backend)))))
	}()
	topic, _, err := gossiptopic.MakeTopic(h, "/indexer/ingest/mainnet")
	must(0, err)
	must(topic.Subscribe())
	fmt.Printf("%x\n", h.Addrs()[0].Bytes())
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		if in.Text() != "" {
			msg := message.Message{Cid: must(cid.Decode(in.Text()))}
			msg.SetAddrs(h.Addrs())
			var data bytes.Buffer
			must(0, msg.MarshalCBOR(&data))
			must(0, topic.Publish(context.Background(), data.Bytes()))
		}
		fmt.Println(len(topic.ListPeers()))
	}
}
