package publisher_test

import (
	"context"
	"log"
	"net/http"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/metadata"

	"github.com/hushdex/hushdex/publisher"
)

func Example() {
	ctx := context.Background()
	p, err := publisher.Open(publisher.Config{
		Dir: "chain", Ingest: "https://ingest.example.org", URL: "http://provider.example.org:3104",
		Addrs: []string{"/dns4/provider.example.org/tcp/4001"},
	})
	if err != nil {
		log.Fatal(err)
	}
	go func() { log.Fatal(http.ListenAndServe(":3104", p.Handler())) }()
	go p.Run(ctx)

	bitswap, err := metadata.Bitswap{}.MarshalBinary()
	if err != nil {
		log.Fatal(err)
	}
	content := cid.MustParse("bafkreihdwdcefgh4dqkjv67uzcmw7ojee6xedzdetojuzjevtenxquvyku")
	ad, err := p.Add(ctx, []byte("upload 1"), bitswap, content.Hash())
	if err != nil {
		log.Fatal(err)
	}
	if err := p.Wait(ctx, ad); err != nil {
		log.Fatal(err)
	}
}
