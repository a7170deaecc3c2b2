// Package outside decodes untrusted CIDs, peer IDs, hashes and addresses.
// It checks their length before it decodes them: base58 and base36 take quadratic time,
// and a multiaddr can take a hundred times its size in memory.
package outside

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"
)

// ErrLimit reports input past a limit, and names it.
var ErrLimit = errors.New("past a limit")

const (
	// MaxIDText bounds a link or a peer ID as text. The longest that could be used has 270 characters.
	MaxIDText = 512
	// MaxID bounds one in bytes.
	MaxID = 256
	// MaxHashText bounds the name of content. It is longer than any hash in base 2.
	MaxHashText = 1024
	// MaxAddress bounds a multiaddr, both in bytes and as text.
	MaxAddress = 1024
)

func within(size, limit int, what, unit string) error {
	if size > limit {
		return fmt.Errorf("%w: %s may have %d %s", ErrLimit, what, limit, unit)
	}
	return nil
}

// Link decodes the CID of a block.
func Link(text string) (cid.Cid, error) {
	if err := within(len(text), MaxIDText, "a link", "characters"); err != nil {
		return cid.Undef, err
	}
	link, err := cid.Decode(text)
	if err != nil {
		return cid.Undef, fmt.Errorf("%.80q is not a CID", text)
	}
	return link, CheckLink(link)
}

// CheckLink is for a link that came in binary, which is quick to decode but may be too long to keep.
func CheckLink(link cid.Cid) error { return within(link.ByteLen(), MaxID, "a link", "bytes") }

// Peer decodes a peer ID.
func Peer(text string) (peer.ID, error) {
	if err := within(len(text), MaxIDText, "one", "characters"); err != nil {
		return "", fmt.Errorf("%.40q... is not a peer ID, and %w", text, err)
	}
	id, err := peer.Decode(text)
	if err != nil {
		return "", fmt.Errorf("%.80q is not a peer ID", text)
	}
	return id, CheckPeer(id)
}

// CheckPeer is CheckLink for a peer ID.
func CheckPeer(id peer.ID) error { return within(len(id), MaxID, "a peer ID", "bytes") }

// Hash decodes the name of content with decode, since each interface takes its own forms.
func Hash[T any](text string, decode func(string) (T, error)) (hash T, err error) {
	if len(text) > MaxHashText {
		return hash, fmt.Errorf("%.40q... is too long for a CID, and %w: it may have %d characters", text, ErrLimit, MaxHashText)
	}
	return decode(text)
}

// Address decodes a multiaddr.
func Address(text string) (multiaddr.Multiaddr, error) {
	if err := within(len(text), MaxAddress, "an address", "bytes"); err != nil {
		return nil, err
	}
	addr, err := multiaddr.NewMultiaddr(text)
	if err != nil || len(addr) == 0 {
		return nil, fmt.Errorf("the address %.80q is not a multiaddr", text)
	}
	return addr, nil
}

// BinaryAddress decodes a multiaddr. It refuses one that Address would not take back as text, which is how addresses are stored.
func BinaryAddress(raw []byte) (multiaddr.Multiaddr, error) {
	if err := within(len(raw), MaxAddress, "an address", "bytes"); err != nil {
		return nil, err
	}
	addr, err := multiaddr.NewMultiaddrBytes(raw)
	if err != nil {
		return nil, err
	}
	return addr, within(len(addr.String()), MaxAddress, "an address", "bytes")
}

// JSON runs a decoder that parses the string after each key "/" as a CID, unless one of those is too long for a Link.
// One in base32, which is DAG-JSON's own and takes linear time, may have any length. The caller must bound what it keeps of that.
func JSON[T any](json []byte, decode func([]byte) (T, error)) (value T, err error) {
	var previous []byte
	for start := 0; start < len(json); start++ {
		if json[start] != '"' {
			continue
		}
		end := start + 1
		for ; end < len(json) && json[end] != '"'; end++ {
			if json[end] == '\\' {
				end++
			}
		}
		text := json[start+1 : min(end, len(json))]
		if len(text) > MaxIDText && text[0] != 'b' {
			if key := string(previous); key == "/" || key == `\/` || strings.EqualFold(key, `\u002f`) {
				return value, within(len(text), MaxIDText, "a link", "characters")
			}
		}
		previous, start = text, end
	}
	return decode(json)
}
