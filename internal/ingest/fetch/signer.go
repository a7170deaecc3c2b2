package fetch

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"fmt"

	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/libp2p/go-libp2p/core/record/pb"
	"github.com/multiformats/go-multihash"
	"google.golang.org/protobuf/proto"

	"github.com/hushdex/hushdex/internal/ingest/signature"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

const (
	// signatureDomain is that of IPNI's envelopes.
	signatureDomain = "indexer"
	// An envelope's payload type is signed too. Only it tells the two kinds of signature apart, and go-libipni does not check it.
	adPayloadType       = "/indexer/ingest/adSignature"
	extendedPayloadType = "/indexer/ingest/extendedProviderSignature"
)

var verifier signature.Verifier

// signerOf is ad.VerifySignature, with a check of the payload type, and a faster one of the usual signature.
func signerOf(ad *schema.Advertisement) (peer.ID, error) {
	envelope, err := envelopeOf(ad.Signature, adPayloadType)
	if err != nil {
		return "", err
	} else if ad.ExtendedProvider != nil || !usuallySigned(ad, envelope) {
		return ad.VerifySignature()
	}
	return holderOf(envelope)
}

// envelopeOf decodes a signature that must have been made for one purpose. It verifies nothing else.
func envelopeOf(signature []byte, payloadType string) (*pb.Envelope, error) {
	envelope := new(pb.Envelope)
	if err := proto.Unmarshal(signature, envelope); err != nil {
		return nil, err
	} else if string(envelope.GetPayloadType()) != payloadType {
		return nil, fmt.Errorf("its payload type is %.60q, and not %s", envelope.GetPayloadType(), payloadType)
	}
	return envelope, nil
}

// holderOf returns the peer whose key an envelope has.
func holderOf(envelope *pb.Envelope) (peer.ID, error) {
	key, err := crypto.PublicKeyFromProto(envelope.GetPublicKey())
	if err != nil {
		return "", err
	}
	return peer.IDFromPublicKey(key)
}

// usuallySigned reports whether an envelope holds a good Ed25519 signature of ad, in today's form.
func usuallySigned(ad *schema.Advertisement, envelope *pb.Envelope) bool {
	key := envelope.GetPublicKey()
	if key.GetType() != crypto.Ed25519 || len(key.GetData()) != ed25519.PublicKeySize || !bytes.Equal(envelope.GetPayload(), signedHash(ad)) {
		return false
	}
	message := codec.AppendBytes(make([]byte, 0, 80), signatureDomain)
	message = codec.AppendBytes(codec.AppendBytes(message, envelope.GetPayloadType()), envelope.GetPayload())
	return verifier.Verify([ed25519.PublicKeySize]byte(key.GetData()), message, envelope.GetSignature())
}

// signedHash returns the multihash of the fields that an advertisement's signature covers.
func signedHash(ad *schema.Advertisement) []byte {
	fields := make([]byte, 0, 512)
	if ad.PreviousID != nil {
		fields = append(fields, ad.PreviousID.Binary()...)
	}
	fields = append(append(fields, ad.Entries.Binary()...), ad.Provider...)
	for _, addr := range ad.Addresses {
		fields = append(fields, addr...)
	}
	digest := sha256.Sum256(codec.AppendBool(append(fields, ad.Metadata...), ad.IsRm))
	return append([]byte{multihash.SHA2_256, sha256.Size}, digest[:]...)
}
