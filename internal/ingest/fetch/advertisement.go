package fetch

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-ipld-prime/datamodel"
	"github.com/ipni/go-libipni/ingest/schema"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// An Advertisement is one link of a chain. CID, Previous and Block are always
// right, so a walk can pass an invalid one. The other fields are mere claims,
// and may be missing, until Verify has returned nil.
type Advertisement struct {
	CID      cid.Cid
	Previous cid.Cid // cid.Undef at the start of a chain
	Block    []byte  // for DecodeAdvertisement

	Provider  peer.ID
	Addrs     []multiaddr.Multiaddr
	ContextID []byte
	Metadata  []byte
	Remove    bool
	Entries   cid.Cid   // cid.Undef if there are none, and in a removal
	Extended  *Extended // nil if the advertisement leaves them as they are
	// Dropped says why an address or an extended provider was left out, if any was.
	Dropped error
	// Signer is set by Verify. It need not be the provider.
	Signer peer.ID

	signed  schema.Advertisement
	invalid error
}

// Extended lists further providers of a context or, in an advertisement with
// no context ID, of all the provider's content. An empty list clears the last.
type Extended struct {
	// Override hides the chain-level list for this context.
	Override bool
	// Providers, unless empty, includes the advertisement's own provider.
	Providers []ExtendedProvider
}

// An ExtendedProvider is one entry of Extended. Addrs and Metadata may be empty.
type ExtendedProvider struct {
	ID       peer.ID
	Addrs    []multiaddr.Multiaddr
	Metadata []byte
	// Signer is set by Verify. It need not be ID.
	Signer peer.ID

	signature []byte
}

// DecodeAdvertisement decodes a block that was checked against id. It fails
// only if the block does not even show which advertisement came before it.
// Any other defect is left for Verify to report. The result keeps block.
func DecodeAdvertisement(id cid.Cid, block []byte) (*Advertisement, error) {
	ad := &Advertisement{CID: id, Block: block}
	var err error
	ad.signed, err = decodeAdvertisement(id, block)
	if err != nil {
		ad.invalid = err
		ad.Previous, err = salvagePrevious(id, block)
		if err != nil {
			return nil, err
		}
		return ad, nil
	}
	ad.Previous = cidOf(ad.signed.PreviousID)
	ad.invalid = ad.readFields()
	return ad, nil
}

// salvagePrevious finds the PreviousID of a block that does not fit the schema.
func salvagePrevious(id cid.Cid, block []byte) (cid.Cid, error) {
	node, err := decodeAny(id, block)
	if err != nil {
		return cid.Undef, err
	}
	if node.Kind() != datamodel.Kind_Map {
		return cid.Undef, fmt.Errorf("%w: an advertisement must be a map", ErrMalformed)
	}
	previous, _ := node.LookupByString("PreviousID") // on a map, it fails only for an absent key
	if previous == nil || previous.IsNull() {
		return cid.Undef, checkStartsChain(node)
	}
	link, err := previous.AsLink()
	if err != nil {
		return cid.Undef, fmt.Errorf("%w: PreviousID must be a link", ErrMalformed)
	}
	return cidOf(link), nil
}

// checkStartsChain is for a map without a PreviousID. That does not show the start of a chain if it lacks another field too,
// or if some unknown field may be the link under a wrong name.
func checkStartsChain(node datamodel.Node) error {
	required, found := []string{"Provider", "Addresses", "Signature", "Entries", "ContextID", "Metadata", "IsRm"}, 0
	for fields := node.MapIterator(); !fields.Done(); {
		key, value, _ := fields.Next() // a map in memory has every entry, and text for keys
		if name, _ := key.AsString(); slices.Contains(required, name) {
			found++
		} else if name != "ExtendedProvider" && mayHoldLink(value) {
			return fmt.Errorf("%w: it has no PreviousID, and its unknown field %.40q may lead to an earlier advertisement", ErrMalformed, name)
		}
	}
	if found < len(required) {
		return fmt.Errorf("%w: it lacks PreviousID and other fields of an advertisement, so nothing shows what comes before it", ErrMalformed)
	}
	return nil
}

func mayHoldLink(node datamodel.Node) bool {
	if text, err := node.AsString(); err == nil {
		return len(text) > minDigestSize && !strings.Contains(text, " ")
	}
	return !slices.Contains([]datamodel.Kind{datamodel.Kind_Null, datamodel.Kind_Bool, datamodel.Kind_Int, datamodel.Kind_Float}, node.Kind())
}

func (ad *Advertisement) readFields() error {
	s := &ad.signed
	metadata := s.Metadata
	if s.IsRm {
		metadata = nil // it has no effect, so it must not keep the content in place
	}
	main, err := ad.readProvider(s.Provider, s.Addresses, metadata)
	if err != nil {
		return err
	}
	ad.Provider, ad.Addrs, ad.Metadata, ad.ContextID, ad.Remove = main.ID, main.Addrs, metadata, s.ContextID, s.IsRm
	if len(s.ContextID) > schema.MaxContextIDLen {
		return fmt.Errorf("%w: a context ID may have %d bytes", ErrLimit, schema.MaxContextIDLen)
	}
	if entries := cidOf(s.Entries); !s.IsRm && !entries.Equals(schema.NoEntries.Cid) {
		if len(s.Metadata) == 0 {
			return errors.New("entries without metadata")
		}
		if err := checkLink(entries); err != nil {
			return fmt.Errorf("entries: %w", err)
		}
		ad.Entries = entries
	}
	// The IPNI specification has an indexer ignore the list in these two cases.
	// The advertisement's own signature does not cover it.
	if x := s.ExtendedProvider; x == nil || s.IsRm || x.Override && len(s.ContextID) == 0 {
		s.ExtendedProvider = nil
		return nil
	}
	ad.Extended, err = ad.readExtended(s.ExtendedProvider)
	return err
}

func (ad *Advertisement) readExtended(x *schema.ExtendedProvider) (*Extended, error) {
	if len(x.Providers) > MaxExtendedProviders {
		return nil, fmt.Errorf("%w: an advertisement may list %d extended providers", ErrLimit, MaxExtendedProviders)
	}
	extended := &Extended{Override: x.Override}
	for i, p := range x.Providers {
		provider, err := ad.readProvider(p.ID, p.Addresses, p.Metadata)
		if err != nil && provider.ID == "" { // No reader could use it.
			ad.Dropped = cmp.Or(ad.Dropped, fmt.Errorf("extended provider %d: %w", i+1, err))
			continue
		} else if err != nil {
			return nil, fmt.Errorf("extended provider %d: %w", i+1, err)
		}
		provider.signature = p.Signature
		extended.Providers = append(extended.Providers, provider)
	}
	return extended, nil
}

// readProvider drops the addresses that readers could not use. They are no reason to lose the content, or to keep it after its removal.
func (ad *Advertisement) readProvider(id string, addrs []string, metadata []byte) (p ExtendedProvider, err error) {
	p.ID, err = providerID(id)
	if err != nil {
		return p, fmt.Errorf("the provider %w", err)
	}
	p.Metadata = metadata
	if len(metadata) > schema.MaxMetadataLen {
		return p, fmt.Errorf("%w: metadata may have %d bytes", ErrLimit, schema.MaxMetadataLen)
	}
	for _, text := range addrs {
		addr, err := providerAddr(text)
		switch {
		case err != nil:
			ad.Dropped = cmp.Or(ad.Dropped, err)
		case len(p.Addrs) == MaxAddresses:
			ad.Dropped = cmp.Or(ad.Dropped, fmt.Errorf("%w: a provider may list %d addresses", ErrLimit, MaxAddresses))
			return p, nil
		default:
			p.Addrs = append(p.Addrs, addr)
		}
	}
	return p, nil
}

// Verify checks the fields and the signatures, and sets every Signer. An error
// is the reason to reject the advertisement. Verify does no I/O and costs up to
// 50 µs a signature, so a caller with many should spread them over its cores.
func (ad *Advertisement) Verify() error {
	if ad.invalid != nil {
		return ad.invalid
	}
	signer, err := signerOf(&ad.signed)
	if err != nil {
		return failure(errors.New("bad signature"), err)
	}
	if ad.Extended != nil {
		// go-libipni has checked these envelopes, but does not tell whose keys they hold.
		for i, p := range ad.Extended.Providers {
			envelope, err := envelopeOf(p.signature, extendedPayloadType)
			if err != nil {
				return failure(fmt.Errorf("bad signature of extended provider %s", p.ID), err)
			}
			ad.Extended.Providers[i].Signer, err = holderOf(envelope)
			if err != nil {
				return err
			}
		}
	}
	ad.Signer = signer
	return nil
}
