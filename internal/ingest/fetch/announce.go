package fetch

import (
	"bytes"
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"mime"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/announce/message"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/outside"
)

// An Announce says that a publisher has a new head. Anyone can send one, so
// every field is only a hint.
type Announce struct {
	Publisher peer.ID
	Head      cid.Cid
	// Addrs have no /p2p suffix. There are at most as many as Client.Offer takes.
	Addrs []multiaddr.Multiaddr
}

// maxAnnouncedBytes is how much of an announce's addresses is read. It holds about 500 usual ones.
const maxAnnouncedBytes = 32 << 10

var (
	errAnnounce    = errors.New("cannot decode the announce")
	errNoPublisher = errors.New("the announce needs an address that ends in /p2p/<publisher ID>")
)

// DecodeAnnounce decodes the body of an HTTP announce, which is CBOR unless
// contentType says JSON.
func DecodeAnnounce(contentType string, body []byte) (Announce, error) {
	if len(body) > MaxAnnounceSize {
		return Announce{}, fmt.Errorf("%w: an announce may have %d bytes", ErrLimit, MaxAnnounceSize)
	}
	var msg message.Message
	var err error
	if mediaType, _, _ := mime.ParseMediaType(contentType); mediaType == "application/json" {
		msg, err = outside.JSON(body, func(body []byte) (msg message.Message, err error) {
			err = json.Unmarshal(body, &msg)
			return msg, err
		})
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
	var dropped error
	left := maxAnnouncedBytes
	for _, raw := range msg.Addrs {
		if left -= min(len(raw)+1, MaxAddressSize); left < 0 {
			break
		}
		full, err := outside.BinaryAddress(raw)
		if err != nil {
			dropped = err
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
	if publisher == "" && dropped != nil {
		return Announce{}, failure(errNoPublisher, dropped)
	} else if publisher == "" {
		return Announce{}, errNoPublisher
	}
	if err := cmp.Or(outside.CheckLink(msg.Cid), outside.CheckPeer(publisher)); err != nil {
		return Announce{}, err
	}
	return Announce{publisher, msg.Cid, Shortlist(addrs)}, nil
}
