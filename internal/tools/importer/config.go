package importer

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"

	"github.com/libp2p/go-libp2p/core/peer"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"github.com/hushdex/hushdex/internal/outside"
)

// maxConfigSize has room for a million peer IDs.
const maxConfigSize = 64 << 20

// A Config is the policy in storetheindex's config file.
type Config struct {
	// allowed says who may be a provider or a publisher at all.
	allowed peerSet
	// publishers may serve the chain of any provider that has no entry in publishersFor.
	publishers    peerSet
	publishersFor map[peer.ID]peerSet
	// signersFor is nil for a release that does not tell signing from serving.
	signersFor map[peer.ID][]peer.ID
}

// A peerSet is all peers or none, with exceptions, which are sorted.
type peerSet struct {
	all    bool
	except []peer.ID
}

func (s peerSet) has(id peer.ID) bool {
	_, excepted := slices.BinarySearch(s.except, id)
	return s.all != excepted
}

// A listedPeer is a peer ID in the file.
type listedPeer peer.ID

func (p *listedPeer) UnmarshalText(text []byte) error {
	id, err := outside.Peer(string(text))
	*p = listedPeer(id)
	return err
}

func peerIDs(listed []listedPeer) []peer.ID {
	ids := make([]peer.ID, len(listed))
	for i, p := range listed {
		ids[i] = peer.ID(p)
	}
	slices.Sort(ids)
	return slices.Compact(ids)
}

// ReadConfig reads only the policy. The file also has the indexer's private key, which no error quotes.
func ReadConfig(r io.Reader) (*Config, error) {
	var file struct {
		Discovery struct {
			Policy *struct {
				// Both are true if they are left out.
				Allow, Publish        *bool
				Except, PublishExcept []listedPeer
				PublishersForProvider []struct {
					Provider listedPeer
					Allow    bool
					Except   []listedPeer
				}
				// It is kept raw, since a release that knows it writes null for none.
				SignersForProvider json.RawMessage
			}
		}
	}
	text := transform.NewReader(io.LimitReader(r, maxConfigSize), unicode.BOMOverride(transform.Nop))
	if err := json.NewDecoder(text).Decode(&file); err != nil {
		return nil, fmt.Errorf("not a config file of storetheindex: %w", err)
	}
	p := file.Discovery.Policy
	if p == nil {
		return nil, errors.New("it has no Discovery.Policy: give the file named config in storetheindex's folder")
	}
	c := &Config{
		allowed:       peerSet{p.Allow == nil || *p.Allow, peerIDs(p.Except)},
		publishers:    peerSet{p.Publish == nil || *p.Publish, peerIDs(p.PublishExcept)},
		publishersFor: map[peer.ID]peerSet{},
	}
	named := slices.Concat(c.allowed.except, c.publishers.except)
	for _, entry := range p.PublishersForProvider { // A later entry replaces an earlier one.
		c.publishersFor[peer.ID(entry.Provider)] = peerSet{entry.Allow, peerIDs(entry.Except)}
		named = append(append(named, peer.ID(entry.Provider)), peerIDs(entry.Except)...)
	}
	if p.SignersForProvider != nil {
		var entries []struct {
			Provider listedPeer
			Signers  []listedPeer
		}
		if err := json.Unmarshal(p.SignersForProvider, &entries); err != nil {
			return nil, fmt.Errorf("in SignersForProvider: %w", err)
		}
		c.signersFor = map[peer.ID][]peer.ID{}
		for _, entry := range entries { // These add up.
			provider := peer.ID(entry.Provider)
			c.signersFor[provider] = append(c.signersFor[provider], peerIDs(entry.Signers)...)
			named = append(append(named, provider), peerIDs(entry.Signers)...)
		}
	}
	if slices.Contains(named, "") {
		return nil, errors.New("an entry of its policy lacks a peer ID")
	}
	return c, nil
}

// AllowsAnyone reports whether storetheindex takes peers that the file does not name.
func (c *Config) AllowsAnyone() bool { return c.allowed.all }

// mayServe reports whether storetheindex takes a provider's advertisements from another peer's chain.
func (c *Config) mayServe(publisher, provider peer.ID) bool {
	publishers, own := c.publishersFor[provider]
	if !own {
		publishers = c.publishers
	}
	return c.allowed.has(publisher) && publishers.has(publisher)
}
