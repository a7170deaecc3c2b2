package client_test

import (
	"context"
	"errors"
	"fmt"
	"log"
	"sync"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/client"
)

func Example() {
	url, stop := client.StartExampleIndex() // stands in for "https://find.example"
	defer stop()

	index, err := client.New([]string{url}, client.Options{})
	if err != nil {
		log.Fatal(err)
	}
	defer index.Close()

	content := cid.MustParse("bafkreidlq2zhh7zu7tqz224aj37vup2xi6w2j2vcf4outqa6klo3pb23jm")
	records, err := index.Find(context.Background(), content.Hash())
	switch {
	case errors.Is(err, client.ErrOverloaded), errors.Is(err, client.ErrUnavailable):
		fmt.Println("try again later:", err)
	case err != nil:
		fmt.Println("failed:", err)
	case len(records) == 0:
		fmt.Println("nobody has it")
	}
	for _, r := range records {
		fmt.Println(r.Addrs, r.Protocols())
	}
	// Output: [/dns4/a.example/tcp/1] [transport-bitswap]
}

func ExampleClient_FindAsync() {
	url, stop := client.StartExampleIndex()
	defer stop()

	index, err := client.New([]string{url}, client.Options{Candidates: 256})
	if err != nil {
		log.Fatal(err)
	}
	defer index.Close()

	var lookups sync.WaitGroup
	for name, content := range map[string]string{
		"known":   "bafkreidlq2zhh7zu7tqz224aj37vup2xi6w2j2vcf4outqa6klo3pb23jm",
		"unknown": "bafkreibm6jg3ux5qumhcn2b3flc3tyu6dmlb4xa7u5bf44yegnrjhc4yeq",
	} {
		lookups.Add(1)
		index.FindAsync(cid.MustParse(content).Hash(), func(records []client.Record, err error) {
			defer lookups.Done()
			fmt.Println(name, len(records), err)
		})
	}
	lookups.Wait()
	// Unordered output:
	// known 1 <nil>
	// unknown 0 <nil>
}
