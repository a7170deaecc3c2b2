package ohttp

import (
	"bytes"
	"crypto/ecdh"
	"encoding/hex"
	"fmt"
	"net/http"
	"os"
	"strings"
	"testing"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// publishedLines returns those of a section of the test vectors, by name.
func publishedLines(t *testing.T, heading string) map[string][]byte {
	page, err := os.ReadFile("../../docs/test-vectors.md")
	if err != nil {
		t.Fatal(err)
	}
	_, section, _ := strings.Cut(string(page), "## "+heading+"\n")
	lines := map[string][]byte{}
	for line := range strings.Lines(strings.Split(section, "```\n")[1]) {
		lines[strings.TrimSpace(line[:16])], _ = hex.DecodeString(strings.TrimSpace(line[16:])) // results are not hex
	}
	return lines
}

func TestThePublishedStream(t *testing.T) {
	v, named := publishedLines(t, "Oblivious HTTP on a stream"), publishedLines(t, "Record references through a relay")
	private, err := ecdh.X25519().NewPrivateKey(v["private key"])
	if err != nil {
		t.Fatal(err)
	}
	var keys Keyring
	keys.add(1, private)
	requests, err := ParseStreamRequests(v["requests"])
	if err != nil || len(requests) != 2 || requests[0].ID != 300 || !bytes.Equal(requests[1].Append(requests[0].Append(nil)), v["requests"]) {
		t.Fatal(requests, err)
	}
	message, exchange, err := keys.Open(requests[0].Encapsulated)
	want := Request{http.MethodPost, lookup.LookupPath, named["request"]}
	if err != nil || !bytes.Equal(message, v["binary request"]) || !bytes.Equal(message, pad(want.append(nil), 0, paddedNamedRequest)) {
		t.Fatalf("%x, %v", message, err)
	}
	in := bytes.NewBuffer(v["responses"])
	refusal, _ := ReadStreamResponse(in)
	answer, _ := ReadStreamResponse(in)
	if got, want := fmt.Sprint(refusal, answer), fmt.Sprintf("{301 400 0} {300 200 %d}", in.Len()); got != want {
		t.Fatalf("got %s, want %s", got, want)
	}
	if response, err := exchange.OpenResponse(in.Bytes()); err != nil || !bytes.Equal(response.Body, named["response"]) {
		t.Fatalf("%x, %v", response.Body, err)
	}
}

func FuzzStream(f *testing.F) {
	f.Add(StreamRequest{300, []byte("sealed")}.Append(nil))
	f.Add(StreamResponse{300, 200, 6}.Append(nil))
	f.Add(lookup.Span{Cluster: 1, First: 2, Ends: []lookup.EpochEnd{{Epoch: 3, Last: 4}}}.Append(nil))
	f.Add(lookup.AppendEncapsulatedRequest(nil, lookup.Protocol5, lookup.Query{Bits: 22}))
	f.Fuzz(func(t *testing.T, message []byte) {
		requests, _ := ParseStreamRequests(message)
		if response, _ := ReadStreamResponse(bytes.NewReader(message)); len(requests) > MaxStreamRequests || uint(response.Size) > MaxResponseSize {
			t.Error(len(requests), response)
		}
		_, _, _ = lookup.CutSpan(message)
		_, _, _ = lookup.ParseEncapsulatedRequest(message)
	})
}
