package ohttp

import (
	"bytes"
	"errors"
	"fmt"
	"net/http"
	"os"
	"reflect"
	"strings"
	"testing"

	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/fuzzing"
	_ "github.com/hushdex/hushdex/internal/platform/seeded"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

var someLookup = Request{"POST", "/hushdex/v1/lookup", []byte{1, 1, 22, 0x27, 0xca, 4}}

func TestARequestAndItsResponseGetThrough(t *testing.T) {
	keys := must(NewKeyring(auth.Secrets{auth.FirstSet: {1}}, index.OHTTPKeys{}))
	rapid.Check(t, func(t *rapid.T) {
		asked := Request{"POST", someLookup.Path, rapid.SliceOfN(rapid.Byte(), 1, 15).Draw(t, "query")}
		encapsulated, reader, err := keys.Offered.Encapsulate(asked)
		padded := paddedRequest
		if asked.Body[0] == 5 {
			padded = paddedNamedRequest
		}
		if err != nil || len(encapsulated) != headerSize+publicSize+padded+tagSize {
			t.Fatalf("sealed to %d bytes: %v", len(encapsulated), err)
		}
		message, gateway, err := keys.Open(encapsulated)
		if got := must(ParseRequest(message)); err != nil || !reflect.DeepEqual(got, asked) {
			t.Fatalf("opened %+v: %v", got, err)
		}
		size := rapid.SampledFrom([]int{1, 16 << 10, 64 << 10}).Draw(t, "near") + rapid.IntRange(-80, 80).Draw(t, "off")
		answer := Response{429, "text/plain", "1", lookup.Identity{Cluster: "c", Index: "i"}, "", bytes.Repeat([]byte{7}, max(size, 1))}
		back := gateway.AppendResponse([]byte("kept"), answer)
		if padded := len(back) - len("kept") - responseNonceSize - tagSize; padded != 16<<10 && padded != 64<<10 && padded != 256<<10 {
			t.Fatalf("a body of %d bytes is padded to %d", size, padded)
		}
		if got, err := reader.OpenResponse(back[len("kept"):]); err != nil || !reflect.DeepEqual(got, answer) {
			t.Fatalf("the response changed: %v", err)
		}
	})
}

func TestAnyChangedByteIsNoticed(t *testing.T) {
	keys := must(NewKeyring(auth.Secrets{auth.FirstSet: {1}}, index.OHTTPKeys{}))
	encapsulated, reader, _ := keys.Offered.Encapsulate(someLookup)
	_, gateway, _ := keys.Open(encapsulated)
	for i := range encapsulated {
		changed := bytes.Clone(encapsulated)
		changed[i] ^= 1
		for _, bad := range [][]byte{changed, encapsulated[:i]} {
			if _, _, err := keys.Open(bad); !errors.Is(err, ErrKey) {
				t.Fatalf("a request damaged at %d: %v", i, err)
			}
		}
	}
	response := gateway.AppendResponse(nil, Response{Status: 200})
	for i := 0; i < len(response); i += 97 {
		changed := bytes.Clone(response)
		changed[i] ^= 1
		if _, err := reader.OpenResponse(changed); !errors.Is(err, ErrForged) {
			t.Fatalf("a response damaged at %d: %v", i, err)
		}
	}
	_, other, _ := keys.Offered.Encapsulate(someLookup)
	if _, err := other.OpenResponse(response); !errors.Is(err, ErrForged) {
		t.Fatalf("another request's response: %v", err)
	}
}

func TestNothingIsEncapsulatedToAKeyThatAnyoneCouldOpen(t *testing.T) {
	for _, lowOrder := range [][publicSize]byte{{}, {1}, {0: 1, 31: 0x80}} {
		if _, _, err := (KeyConfig{Public: lowOrder}).Encapsulate(someLookup); err == nil {
			t.Errorf("sealed to %x", lowOrder)
		}
	}
}

func TestRotation(t *testing.T) {
	secret := [32]byte{1}
	first := index.OHTTPKeys{}
	staged := must(first.Stage([16]byte{2}, ""))
	both := index.OHTTPKeys{Keys: staged.Keys}
	ring := func(keys index.OHTTPKeys) *Keyring {
		return must(NewKeyring(auth.Secrets{auth.FirstSet: secret}, keys))
	}
	old, next := ring(first).Offered, ring(both).Offered
	opens := func(k *Keyring, key KeyConfig) bool {
		encapsulated, _, _ := key.Encapsulate(someLookup)
		_, _, err := k.Open(encapsulated)
		return err == nil
	}
	for name, c := range map[string]struct {
		ring                *Keyring
		offered             KeyConfig
		opensOld, opensNext bool
	}{
		"first": {ring(first), old, true, false}, "staged": {ring(staged), old, true, true},
		"both": {ring(both), next, true, true}, "retired": {ring(must(both.Retire())), next, false, true},
	} {
		if c.ring.Offered != c.offered || opens(c.ring, old) != c.opensOld || opens(c.ring, next) != c.opensNext {
			t.Errorf("%s: offers %d, opens the old key %t and the new %t", name, c.ring.Offered.ID, opens(c.ring, old), opens(c.ring, next))
		}
	}
	if opens(must(NewKeyring(auth.Secrets{auth.FirstSet: {9}}, both)), next) {
		t.Error("the list of keys opens requests without the secret")
	}
}

// Readers have pinned the keys that a release derived, so the derivation must never change.
func TestKeysStayTheSame(t *testing.T) {
	keys := must(NewKeyring(auth.Secrets{auth.FirstSet: {1}}, index.OHTTPKeys{Keys: []index.OHTTPKey{{ID: 2, Salt: [16]byte{3}}}}))
	if got := (Pin{Key: keys.Offered, PrefixBits: 22}).String(); got != "hdx1.22.AuERXGlqt0U5b_v6VY2HDOJ3VDH-rjfj-IE1gGT_z9ZF" {
		t.Fatal(got)
	}
}

func TestPins(t *testing.T) {
	pin := Pin{Key: must(NewKeyring(auth.Secrets{auth.FirstSet: {1}}, index.OHTTPKeys{})).Offered, PrefixBits: 22}
	text := pin.String()
	if must(ParsePin(" "+text+"\n")) != pin || must(ParseKeys(pin.Key.Keys())) != pin.Key {
		t.Fatal("the pin changed")
	}
	for _, bad := range []string{"", "hdx1", text[:len(text)-1], text + "A", "hdx2" + text[4:], strings.Replace(text, ".22.", ".97.", 1)} {
		if _, err := ParsePin(bad); err == nil {
			t.Errorf("%q parses", bad)
		}
	}
}

func TestEveryFramingOfARequest(t *testing.T) {
	const control = "\x04POST\x05https\x01a\x04/p?q"
	for message, body := range map[string]string{
		"\x00" + control: "",
		"\x00" + control + "\x04\x01k\x01v\x02hi":                     "hi",
		"\x00" + control + "\x00\x02hi\x04\x01k\x01v\x00\x00":         "hi",
		"\x02" + control + "\x01k\x01v\x00\x01h\x01i\x00\x00\x00\x00": "hi",
	} {
		if r, err := ParseRequest([]byte(message)); err != nil || r.Method != http.MethodPost || r.Path != "/p" || string(r.Body) != body {
			t.Errorf("%q gives %+v, %v", message, r, err)
		}
	}
	for _, bad := range []string{"", "\x01" + control, "\x00\x04POST", "\x00" + control + "\x00\x03hi", "\x02" + control + "\x00\x01h", "\x00" + control + "\x00\x00\x00\x01"} {
		if _, err := ParseRequest([]byte(bad)); !errors.Is(err, ErrMalformed) {
			t.Errorf("%q: %v", bad, err)
		}
	}
}

func FuzzDecoders(f *testing.F) {
	f.Add(someLookup.append(nil))
	f.Add(append(Response{200, "a", "1", lookup.Identity{Cluster: "c"}, "signer", []byte("b")}.appendHead(nil), 'b'))
	f.Add(KeyConfig{ID: 1}.Keys())
	keys := must(NewKeyring(auth.Secrets{auth.FirstSet: {1}}, index.OHTTPKeys{}))
	encapsulated, _, _ := keys.Offered.Encapsulate(someLookup)
	f.Add(encapsulated)
	f.Add([]byte(Pin{Key: keys.Offered, PrefixBits: 22}.String()))
	f.Fuzz(func(t *testing.T, data []byte) {
		defer fuzzing.Bound(t, len(data))()
		if r, err := ParseRequest(data); err == nil {
			if again := must(ParseRequest(r.append(nil))); again.Path != r.Path || !bytes.Equal(again.Body, r.Body) {
				t.Fatal("the request changed")
			}
		}
		if r, err := parseResponse(data); err == nil {
			if again := must(parseResponse(append(r.appendHead(nil), r.Body...))); again.Status != r.Status || !bytes.Equal(again.Body, r.Body) {
				t.Fatal("the response changed")
			}
		}
		if key, err := ParseKeys(data); err == nil && must(ParseKeys(key.Keys())) != key {
			t.Fatal("the key changed")
		}
		if pin, err := ParsePin(string(data)); err == nil && must(ParsePin(pin.String())) != pin {
			t.Fatal("the pin changed")
		}
		if _, _, err := keys.Open(data); err != nil && !errors.Is(err, ErrKey) {
			t.Fatal(err)
		}
	})
}

// BenchmarkGateway is all that the encapsulation costs a front for one lookup.
func BenchmarkGateway(b *testing.B) {
	keys := must(NewKeyring(auth.Secrets{auth.FirstSet: {1}}, index.OHTTPKeys{}))
	encapsulated, _, _ := keys.Offered.Encapsulate(someLookup)
	answer, out := Response{Status: 200, Body: make([]byte, 8200)}, []byte(nil)
	b.ReportAllocs()
	for b.Loop() {
		message, exchange, _ := keys.Open(encapsulated)
		must(ParseRequest(message))
		out = exchange.AppendResponse(out[:0], answer)
	}
}

func BenchmarkEncapsulate(b *testing.B) {
	key := must(NewKeyring(auth.Secrets{auth.FirstSet: {1}}, index.OHTTPKeys{})).Offered
	for b.Loop() {
		if _, _, err := key.Encapsulate(someLookup); err != nil {
			b.Fatal(err)
		}
	}
}

// The TypeScript client's tests check the same line, so that an index cannot tell the two clients apart.
func TestThePublishedRequest(t *testing.T) {
	want := fmt.Sprintf("\nbinary request  %x\n", pad(someLookup.append(nil), 0, paddedRequest))
	if !strings.Contains(string(must(os.ReadFile("../../docs/test-vectors.md"))), want) {
		t.Errorf("the page lacks%s", want)
	}
}
