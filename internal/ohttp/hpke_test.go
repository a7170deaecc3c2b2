package ohttp

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/hkdf"
	"crypto/hmac"
	"crypto/hpke"
	"crypto/sha256"
	"errors"
	"slices"
	"testing"
	"time"

	"pgregory.net/rapid"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp/x25519"
	"github.com/hushdex/hushdex/internal/platform/auth"
)

func twoKeys() *Keyring {
	return must(NewKeyring(auth.Secrets{auth.FirstSet: {1}}, index.OHTTPKeys{Keys: []index.OHTTPKey{{ID: 2, Salt: [16]byte{3}}, {ID: 3, Salt: [16]byte{4}}}}))
}

func (k privateKey) info() []byte { return append([]byte(requestLabel), k.ID, 0, 0x20, 0, 1, 0, 1) }

// standardEncapsulate returns a request that crypto/hpke has encapsulated, and the secret for its response.
func standardEncapsulate(key privateKey, message []byte) (encapsulated, secret []byte) {
	enc, sender, err := hpke.NewSender(must(kem.NewPublicKey(key.Public[:])), kdf, aead, key.info())
	return must(slices.Concat(key.header, enc, must(sender.Seal(nil, message))), err), must(sender.Export(responseLabel, responseNonceSize))
}

// standardOpen opens a request with crypto/hpke.
func standardOpen(keys *Keyring, encapsulated []byte) (message, secret []byte, err error) {
	for _, key := range keys.keys {
		if rest, found := bytes.CutPrefix(encapsulated, key.header); found && len(rest) >= publicSize {
			r, err := hpke.NewRecipient(bytes.Clone(rest[:publicSize]), must(hpke.NewDHKEMPrivateKey(key.private)), kdf, aead, key.info())
			if err != nil {
				return nil, nil, err
			}
			message, err = r.Open(nil, rest[publicSize:])
			return message, must(r.Export(responseLabel, responseNonceSize)), err
		}
	}
	return nil, nil, ErrKey
}

func TestMACIsHMAC(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		key := rapid.SliceOfN(rapid.Byte(), 0, sha256.BlockSize).Draw(t, "key")
		label, parts := rapid.String().Draw(t, "label"), rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 0, 100), 0, 6).Draw(t, "parts")
		standard := hmac.New(sha256.New, key)
		standard.Write(append([]byte(label), slices.Concat(parts...)...))
		if got := mac(key, label, parts...); !bytes.Equal(got[:], standard.Sum(nil)) {
			t.Fatalf("got %x", got)
		}
	})
}

func TestTheStandardLibraryOpensOurRequestsAndResponses(t *testing.T) {
	keys := twoKeys()
	for i := range 30 {
		encapsulated, x, _ := keys.keys[i/5%2].Encapsulate(someLookup) // the key changes while exchanges are left over
		message, secret, err := standardOpen(keys, encapsulated)
		if err != nil || !bytes.Equal(message, pad(someLookup.append(nil), 0, paddedRequest)) || !bytes.Equal(secret, x.secret[:]) {
			t.Fatalf("request %d: %v", i, err)
		}
		response := x.AppendResponse(nil, Response{Status: 200})
		prk := must(hkdf.Extract(sha256.New, secret, slices.Concat(encapsulated[headerSize:][:publicSize], response[:responseNonceSize])))
		gcm := must(cipher.NewGCM(must(aes.NewCipher(must(hkdf.Expand(sha256.New, prk, "key", keySize))))))
		if _, err := gcm.Open(nil, must(hkdf.Expand(sha256.New, prk, "nonce", nonceSize)), response[responseNonceSize:], nil); err != nil {
			t.Fatalf("response %d: %v", i, err)
		}
	}
}

// forge encapsulates a message under the secret that a point of low order gives with every key.
func forge(key privateKey, enc [publicSize]byte, message []byte) []byte {
	cipher, _ := key.schedule(&enc, new(x25519.Secret))
	return cipher.seal(slices.Concat(key.header, enc[:]), message)
}

func TestABatchOpensWhatTheStandardLibraryOpens(t *testing.T) {
	keys := twoKeys()
	rapid.Check(t, func(t *rapid.T) {
		var requests [][]byte
		var batch []*Received
		for range rapid.IntRange(0, 2*x25519.MaxLanes).Draw(t, "requests") {
			key, message := keys.keys[rapid.IntRange(0, 1).Draw(t, "key")], rapid.SliceOf(rapid.Byte()).Draw(t, "message")
			encapsulated, _ := standardEncapsulate(key, message)
			switch rapid.SampledFrom([]string{"none", "none", "none", "bit", "top bit", "cut", "low order"}).Draw(t, "damage") {
			case "bit":
				encapsulated[rapid.IntRange(0, len(encapsulated)-1).Draw(t, "at")] ^= 1
			case "top bit":
				encapsulated[headerSize+publicSize-1] ^= 0x80
			case "cut":
				encapsulated = encapsulated[:rapid.IntRange(0, len(encapsulated)-1).Draw(t, "to")]
			case "low order":
				encapsulated = forge(key, [publicSize]byte{1}, message)
			}
			requests, batch = append(requests, encapsulated), append(batch, new(keys.Receive(encapsulated)))
		}
		ExchangeKeys(batch)
		for i, r := range batch {
			want, secret, refusal := standardOpen(keys, requests[i])
			got, x, err := r.Open()
			if refusal != nil && !errors.Is(err, ErrKey) || refusal == nil && (err != nil || !bytes.Equal(got, want) || !bytes.Equal(x.secret[:], secret)) {
				t.Fatalf("request %d gives %x, %v, and should give %x, %v", i, got, err, want, refusal)
			}
		}
	})
}

func TestARequestDoesNotOpenWithoutItsKeyExchange(t *testing.T) {
	keys := twoKeys()
	r := keys.Receive(forge(keys.keys[0], [publicSize]byte{9}, []byte("hello")))
	if _, _, err := r.Open(); !errors.Is(err, ErrKey) {
		t.Fatal(err)
	}
}

func TestASpareKeyExchangeIsUsedOnceAndSoon(t *testing.T) {
	key, now := twoKeys().Offered, time.Now()
	seen := map[[publicSize]byte]bool{}
	var s sender
	for range 20 {
		seen[s.next(key, now).Public] = true
	}
	if len(seen) != 20 {
		t.Fatalf("20 requests have %d keys", len(seen))
	}
	s.next(key, now)
	for _, later := range []time.Duration{2 * spareFor, -2 * spareFor} {
		original, snapshot := s, s
		original.spare, snapshot.spare = slices.Clone(s.spare), slices.Clone(s.spare)
		if original.next(key, now.Add(later)) == snapshot.next(key, now.Add(later)) {
			t.Errorf("two copies of a process use the same key after %v", later)
		}
	}
}

// BenchmarkGatewayInBatches is BenchmarkGateway with full batches, and with the padding of a gateway's answers.
func BenchmarkGatewayInBatches(b *testing.B) {
	keys := twoKeys()
	encapsulated, _, _ := keys.Offered.Encapsulate(someLookup)
	batch := make([]*Received, x25519.Lanes())
	answer, out := Response{Status: 200, Body: make([]byte, 1300)}, []byte(nil)
	b.ReportAllocs()
	for i := 0; b.Loop(); i++ {
		if i%len(batch) == 0 {
			for j := range batch {
				batch[j] = new(keys.Receive(encapsulated))
			}
			ExchangeKeys(batch)
		}
		message, exchange, _ := batch[i%len(batch)].Open()
		must(ParseRequest(message))
		out = exchange.AppendPadded(out[:0], answer, func(int) int { return 2 << 10 })
	}
}
