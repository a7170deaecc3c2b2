// Package export defines the files and replies through which an exporter gives the sealed index to local copies.
// Package exporter writes them, and package localcopy reads them. docs/copy.md describes the format.
package export

import (
	"bytes"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

const magic = "hushdex export 1\n"

// ErrDamaged reports bytes that are not what the holder of a key stored under their name.
var ErrDamaged = errors.New("it is damaged, or was not signed by the exporter under this name")

// A Pin is an exporter's public key.
type Pin [ed25519.PublicKeySize]byte

// PinOf returns the public half of a key.
func PinOf(key ed25519.PrivateKey) Pin { return Pin(key.Public().(ed25519.PublicKey)) }

func (p Pin) String() string { return "x1." + base64.RawURLEncoding.EncodeToString(p[:]) }

// MarshalText gives logs in JSON the same form.
func (p Pin) MarshalText() ([]byte, error) { return []byte(p.String()), nil }

// ParsePin undoes String.
func ParsePin(text string) (p Pin, _ error) {
	raw, _ := base64.RawURLEncoding.DecodeString(text[min(len(text), len("x1.")):])
	if copy(p[:], raw); p.String() != text {
		return p, fmt.Errorf("%q is not an exporter's pin, which its URL gives at %s", text, PinPath)
	}
	return p, nil
}

// digest covers the name too, so that a cache cannot pass one file off as another.
func digest(name string, content []byte) []byte {
	sum := sha256.New()
	sum.Write(codec.AppendBytes(nil, name))
	sum.Write(content)
	return sum.Sum(nil)
}

// Sign returns a file that is valid only under one name. Its body is a list of items.
func Sign(key ed25519.PrivateKey, name string, header any, items ...[]byte) []byte {
	encoded, _ := json.Marshal(header) // No header of this package can fail to encode.
	size := 256 + len(encoded)
	for _, item := range items {
		size += 8 + len(item)
	}
	pin := PinOf(key)
	file := codec.AppendBytes(append(append(make([]byte, 0, size), magic...), pin[:]...), encoded)
	file = codec.AppendList(file, items, func(item, dst []byte) []byte { return codec.AppendBytes(dst, item) })
	return append(file, ed25519.Sign(key, digest(name, file))...)
}

// Signer returns the key that a file claims to be signed with. Only Open shows whether that is true.
func Signer(file []byte) (p Pin) {
	copy(p[:], file[min(len(magic), len(file)):])
	return p
}

// Open checks a file's signature, and decodes its header. The items share the file's memory.
func Open(pin Pin, name string, file []byte, header any) (items [][]byte, err error) {
	end := len(file) - ed25519.SignatureSize
	if end < len(magic)+len(pin) || !bytes.HasPrefix(file, []byte(magic)) || !ed25519.Verify(pin[:], digest(name, file[:end]), file[end:]) {
		return nil, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	r := codec.NewReader(file[len(magic)+len(pin) : end])
	encoded, items := r.Bytes(), codec.List(r, (*codec.Reader).Bytes)
	if r.Close() != nil || json.Unmarshal(encoded, header) != nil {
		return nil, fmt.Errorf("%s: %w", name, ErrDamaged)
	}
	return items, nil
}
