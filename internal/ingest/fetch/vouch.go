package fetch

import (
	"encoding/base64"
	"fmt"
	"net/http"
	"slices"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// VouchHeader holds results of Vouch, between spaces, in the answer with a head.
const VouchHeader = "Hushdex-Served-At"

// maxWords bounds those that are checked. There are several where indexes share an address.
const maxWords = 8

const (
	// IndexHeader tells a publisher which index answers with its chain's status, or asks for its head.
	IndexHeader = "Hushdex-Index"
	// FollowedHeader gives the last head that the index has followed, in a request for the head.
	// By these two, a server that has one of a key's several chains can tell whether that is the one meant.
	FollowedHeader = "Hushdex-Followed"
)

// RecallHead takes the stored head for FollowedHeader, or cid.Undef.
func (c *Client) RecallHead(followed cid.Cid) { c.stored.Store(&followed) }

// introduce says who asks for a head.
func (c *Client) introduce(header http.Header) {
	if index := c.network.index.Load(); index != nil {
		header.Set(IndexHeader, *index)
	}
	if followed := c.stored.Load(); followed != nil && followed.Defined() {
		header.Set(FollowedHeader, followed.String())
	}
}

// Vouch returns a publisher's word that addr, an HTTP address, is where it serves head to the index of that name.
// One key may have a chain for each of several indexes.
func Vouch(key crypto.PrivKey, index string, head cid.Cid, addr multiaddr.Multiaddr) (string, error) {
	text, err := vouchedText(index, head, addr)
	if err != nil {
		return "", err
	}
	signature, err := key.Sign(text)
	return base64.StdEncoding.EncodeToString(signature), err
}

// FetchFor gives the name of the index, as in IndexHeader, for which a publisher's word counts.
func (n *Network) FetchFor(index string) { n.index.Store(&index) }

func vouchedText(index string, head cid.Cid, addr multiaddr.Multiaddr) ([]byte, error) {
	s, err := siteOf(addr)
	return fmt.Appendf(nil, "hushdex: %s is served at %s on %s to %q", head, &s.root, s.dialed, index), err
}

// vouches reports whether header has the word of a marshaled key that addr is where it serves head to this index.
func (n *Network) vouches(header http.Header, publicKey []byte, head cid.Cid, addr multiaddr.Multiaddr) bool {
	index, words := n.index.Load(), strings.Fields(header.Get(VouchHeader))
	if index == nil || len(words) == 0 {
		return false
	}
	key, err := crypto.UnmarshalPublicKey(publicKey)
	text, failed := vouchedText(*index, head, addr)
	return err == nil && failed == nil && slices.ContainsFunc(words[:min(len(words), maxWords)], func(word string) bool {
		signature, err := base64.StdEncoding.DecodeString(word)
		signed, _ := key.Verify(text, signature) // which is false with any error
		return err == nil && signed
	})
}

// A listing is the publisher's own addresses in a head's advertisement.
type listing struct {
	head  cid.Cid
	addrs []multiaddr.Multiaddr
}

// noteListing lets a head's advertisement authenticate the addresses that serve that head.
// Another provider's addresses, on a shared chain, are not the publisher's word.
func (c *Client) noteListing(ad *Advertisement) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for _, a := range c.candidates {
		if ad.Provider == c.id && a.served(ad.CID) {
			c.listing = listing{ad.CID, ad.Addrs}
			c.listing.apply(a)
		}
	}
}

// apply needs Client.mu.
func (l listing) apply(a *candidate) {
	if !a.served(l.head) || a.authenticated() {
		return
	}
	a.named = slices.ContainsFunc(l.addrs, func(addr multiaddr.Multiaddr) bool { return sameServer(addr, a.addr) })
	a.hostNamed = a.hostNamed || slices.ContainsFunc(l.addrs, func(addr multiaddr.Multiaddr) bool { return sameHost(addr, a.addr) })
}

// sameServer reports whether two addresses are spellings of one site.
func sameServer(a, b multiaddr.Multiaddr) bool {
	if a, _ = peer.SplitAddr(a); !isHTTP(a) {
		return false
	}
	first, err := siteOf(a)
	second, failed := siteOf(b)
	return err == nil && failed == nil && first == second
}

// sameHost reports whether an HTTP address is a port on the machine of a listed address, of any protocol.
// A relay, a path or an SNI is a way to share a machine with strangers.
func sameHost(listed, addr multiaddr.Multiaddr) bool {
	s, err := siteOf(addr)
	return err == nil && len(listed) > 0 && !has(listed, multiaddr.P_CIRCUIT, multiaddr.P_SNI) &&
		(s.root.Path == "" || s.root.Path == "/") && s.root.Hostname() == s.dialed && s.dialed == listed[0].Value()
}
