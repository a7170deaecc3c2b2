package client

import (
	"fmt"
	"os"
	"strings"
	"testing"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/seal"
)

// vectors returns the block of docs/test-vectors.md for one format.
func vectors(t *testing.T, format index.Format) string {
	var sealingSecret [32]byte
	for i := range sealingSecret {
		sealingSecret[i] = byte(i)
	}
	content, _ := multihash.Sum([]byte("hello"), multihash.SHA2_256, -1)
	id, _ := multihash.Sum([]byte("provider"), multihash.SHA2_256, -1)
	h := seal.ContentHash(content)
	p := seal.Provider{ID: peer.ID(id), Addrs: []string{"/dns4/a.example/tcp/4001"}}
	c := seal.Context{ID: []byte("context"), Metadata: []byte{0x80, 0x12}}

	sealer := seal.New(format, sealingSecret)
	entries, _ := sealer.Entries(p.ID, c.ID)
	e := lookup.Entry{Key: h.Second().Key(), Value: entries.Append(nil, h)[index.KeySize:], Context: sealer.Context(p.ID, c), Provider: sealer.Provider(p)}
	contextSecret, _ := seal.OpenValue(nil, format, h, e.Value, e.Context)
	_, providerSecret, err := contextSecret.Open(e.Context)
	if err != nil {
		t.Fatal(err)
	}
	var frame lookup.Builder
	frame.Add(lookup.Answer{Entries: []lookup.Entry{e}})

	var block strings.Builder
	line := func(name string, value any) { fmt.Fprintf(&block, "%-16s%x\n", name, value) }
	line("sealing secret", sealingSecret)
	line("multihash", h)
	line("provider ID", []byte(p.ID))
	line("second hash", h.Second())
	line("value", e.Value)
	line("context secret", contextSecret)
	line("context record", e.Context)
	line("provider secret", providerSecret)
	line("provider record", e.Provider)
	if format == index.IPNI {
		line("metadata key", sealer.Alias(p.ID, c.ID))
	}
	line("request", lookup.AppendRequest(nil, []lookup.Query{{Key: e.Key, Bits: 22}}))
	line("response", frame.AppendFrame(nil, lookup.Header{Format: format, MapVersion: 1, Keys: 50_000_000}))
	return block.String()
}

func TestPublishedVectors(t *testing.T) {
	page, err := os.ReadFile("../docs/test-vectors.md")
	if err != nil {
		t.Fatal(err)
	}
	for _, format := range []index.Format{index.Compact, index.IPNI} {
		if want := fmt.Sprintf("## `%s`\n\n```\n%s```\n", format, vectors(t, format)); !strings.Contains(string(page), want) {
			t.Errorf("the page lacks:\n%s", want)
		}
	}
}
