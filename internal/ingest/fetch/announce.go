package fetch

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"mime"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/announce/message"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// An Announce says that a publisher has a new head. Anyone can send one, so
// every field is only a hint.
type Announce struct {
	Publisher peer.ID
	Head      cid.Cid
	// Addrs have no /p2p suffix. There are at most as many as Client.Offer takes.
	Addrs []multiaddr.Multiaddr
}

var errAnnounce = errors.New("cannot decode the announce")

// DecodeAnnounce decodes the body of an HTTP announce, which is CBOR unless
// contentType says JSON.
func DecodeAnnounce(contentType string, body []byte) (Announce, error) {
	if len(body) > MaxAnnounceSize {
		return Announce{}, fmt.Errorf("%w: an announce may have %d bytes", ErrLimit, MaxAnnounceSize)
	}
	var msg message.Message
	var err error
	if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType == "application/json" {
		if err := checkLinkText(body); err != nil {
			return Announce{}, err
		}
		err = json.Unmarshal(body, &msg)
	} else {
		err = msg.UnmarshalCBOR(bytes.NewReader(body))
	}
	if err != nil {
		return Announce{}, failure(errAnnounce, err)
	}
	return newAnnounce(msg, "")
}

// newAnnounce reads a message. If publisher is empty, the addresses must name one.
func newAnnounce(msg message.Message, publisher peer.ID) (Announce, error) {
	if !msg.Cid.Defined() {
		return Announce{}, errors.New("the announce has no CID")
	}
	var addrs []multiaddr.Multiaddr
	for _, raw := range msg.Addrs {
		full, err := multiaddr.NewMultiaddrBytes(raw)
		if err != nil {
			continue // its other addresses, or those known already, may do
		}
		addr, id := peer.SplitAddr(full)
		if publisher == "" {
			publisher = id
		} else if id != "" && id != publisher {
			return Announce{}, errors.New("the announce names more than one publisher")
		}
		addrs = append(addrs, addr)
	}
	if publisher == "" {
		return Announce{}, errors.New("the announce needs an address that ends in /p2p/<publisher ID>")
	}
	return Announce{publisher, msg.Cid, Shortlist(addrs)}, nil
}
