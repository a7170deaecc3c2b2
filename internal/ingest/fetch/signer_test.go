package fetch

import (
	"bytes"
	"testing"

	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p/core/record/pb"
	"google.golang.org/protobuf/proto"
)

func TestSignersAreThoseOfTheLibrary(t *testing.T) {
	signed := schema.Advertisement{PreviousID: schema.NoEntries, Entries: schema.NoEntries, Provider: "p", Addresses: []string{"a", "b"}, Metadata: []byte("m")}
	var envelope pb.Envelope
	if signed.Sign(newIdentity(1).key) != nil || proto.Unmarshal(signed.Signature, &envelope) != nil || !usuallySigned(&signed, &envelope) {
		t.Fatal("the usual signature is left to the library")
	}
	edits := []func(*schema.Advertisement){
		func(*schema.Advertisement) {},
		func(ad *schema.Advertisement) { ad.PreviousID = nil },
		func(ad *schema.Advertisement) { ad.Provider = "q" },
		func(ad *schema.Advertisement) { ad.Addresses = ad.Addresses[:1] },
		func(ad *schema.Advertisement) { ad.Metadata = nil },
		func(ad *schema.Advertisement) { ad.IsRm = true },
		func(ad *schema.Advertisement) { ad.Signature = nil },
		func(ad *schema.Advertisement) {
			ad.ExtendedProvider = &schema.ExtendedProvider{Providers: []schema.Provider{{ID: "p"}}}
		},
	}
	for bit := range 8 * len(signed.Signature) {
		edits = append(edits, func(ad *schema.Advertisement) { ad.Signature[bit/8] ^= 1 << (bit % 8) })
	}
	for i, edit := range append(edits, edits[:8]...) { // the second time, the key has a table
		ad := signed
		ad.Signature = bytes.Clone(ad.Signature)
		edit(&ad)
		want, _ := ad.VerifySignature()
		if got, err := signerOf(&ad); got != want || (err == nil) != (want != "") {
			t.Errorf("edit %d: got %q, %v; want %q", i, got, err, want)
		}
	}
}
