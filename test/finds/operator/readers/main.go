// Command readers looks up the CIDs on its standard input, and prints them as `hushdex find --json` does, in any order.
// Given a find URL, it uses the Go client. Given an ingest URL too, it uses go-libipni's private reader.
// It is also built against the client of release f9691e9.
package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"log"
	"os"

	"github.com/ipfs/go-cid"
	stock "github.com/ipni/go-libipni/find/client"
	"github.com/multiformats/go-multihash"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/client"
)

type record struct {
	Provider  string   `json:"provider"`
	Addrs     []string `json:"addrs"`
	ContextID []byte   `json:"context_id"`
	Metadata  []byte   `json:"metadata"`
}

type finder func(multihash.Multihash) ([]record, error)

func ownClient(findURL string) (finder, error) {
	index, err := client.New([]string{findURL}, client.Options{AllContexts: true, RecordsBytes: 64 << 20})
	return func(hash multihash.Multihash) (records []record, err error) {
		found, err := index.Find(context.Background(), hash)
		for _, r := range found {
			records = append(records, record{r.Provider.String(), r.Addrs, r.ContextID, r.Metadata})
		}
		return records, err
	}, err
}

func stockClient(findURL, ingestURL string) (finder, error) {
	index, err := stock.NewDHashClient(stock.WithDHStoreURL(findURL), stock.WithProvidersURL(ingestURL))
	return func(hash multihash.Multihash) (records []record, err error) {
		found, err := index.Find(context.Background(), hash)
		if err != nil {
			return nil, err
		}
		for _, result := range found.MultihashResults {
			for _, r := range result.ProviderResults {
				var addrs []string
				for _, addr := range r.Provider.Addrs {
					addrs = append(addrs, addr.String())
				}
				records = append(records, record{r.Provider.ID.String(), addrs, r.ContextID, r.Metadata})
			}
		}
		return records, nil
	}, err
}

func main() {
	find, err := ownClient(os.Args[1])
	if len(os.Args) > 2 {
		find, err = stockClient(os.Args[1], os.Args[2])
	}
	if err != nil {
		log.Fatal(err)
	}
	out := log.New(os.Stdout, "", 0)
	var lookups errgroup.Group
	lookups.SetLimit(64)
	for in := bufio.NewScanner(os.Stdin); in.Scan(); {
		text := in.Text()
		lookups.Go(func() error {
			records, err := find(cid.MustParse(text).Hash())
			answer := map[string]any{"cid": text, "records": records}
			if err != nil {
				answer["error"] = err.Error()
			}
			if errors.Is(err, client.ErrDenied) {
				answer["reason"] = "denied"
			}
			line, err := json.Marshal(answer)
			out.Print(string(line))
			return err
		})
	}
	if err := lookups.Wait(); err != nil {
		log.Fatal(err)
	}
}
