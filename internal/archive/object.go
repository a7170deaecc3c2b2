package archive

import (
	"bytes"
	"crypto/aes"
	"crypto/cipher"
	"crypto/sha256"
	"encoding/binary"
	"fmt"

	"google.golang.org/protobuf/proto"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
)

// An object is magic, the header's length in four bytes, the header, the body's two sections, and the SHA-256 of all that.
const (
	magic         = "hushdex archive\n"
	headerStart   = len(magic) + 4
	formatVersion = 1
	saltSize      = 32
	tagSize       = 16
)

// nonce can be zero, since each key is used once.
var nonce [12]byte

// cipher returns AES-256-GCM under a key that only one section of one object has.
func (k *Key) cipher(salt []byte) cipher.AEAD {
	block, err := aes.NewCipher(k.derive(salt, "object")[:])
	if err != nil {
		panic(err) // It fails only for other lengths.
	}
	aead, err := cipher.NewGCM(block)
	if err != nil {
		panic(err) // It fails only for other ciphers.
	}
	return aead
}

// A body is what an object holds. Either section may be empty.
type body struct {
	// sealed is what nodes may see. secret is the catalog's alone, and its encryption authenticates the whole object.
	sealed, secret []byte
}

// An object has passed every check that it can pass alone. On a node, it lacks its secret section.
type object struct {
	body
	name    string
	cluster uint64
	sum     []byte
}

func (o object) unmarshal(section []byte, m proto.Message) error {
	if proto.Unmarshal(section, m) != nil {
		return damage(o.name, "is malformed")
	}
	return nil
}

func checksumOf(data []byte) []byte { return data[len(data)-sha256.Size:] }

func (a Archive) encode(name string, b body) ([]byte, error) {
	if a.catalogKey == nil && !nodesWrite(name) {
		return nil, errNoKey
	}
	header := &archivepb.Header{Version: formatVersion, Name: name, Cluster: a.cluster, KeyId: a.nodeKey.id(), SealedSize: uint32(len(b.sealed) + tagSize)}
	for len(header.Salt) < saltSize {
		header.Salt = binary.BigEndian.AppendUint64(header.Salt, a.Random())
	}
	head, err := proto.Marshal(header)
	if err != nil {
		return nil, err
	}
	data := append(make([]byte, 0, headerStart+len(head)+len(b.sealed)+len(b.secret)+2*tagSize+sha256.Size), magic...)
	data = append(binary.BigEndian.AppendUint32(data, uint32(len(head))), head...)
	data = a.nodeKey.cipher(header.Salt).Seal(data, nonce[:], b.sealed, head)
	if !nodesWrite(name) {
		data = a.catalogKey.cipher(header.Salt).Seal(data, nonce[:], b.secret, data)
	}
	sum := sha256.Sum256(data)
	return append(data, sum[:]...), nil
}

// decode checks and opens what was read under a name. It overwrites data.
func (a Archive) decode(name string, data []byte) (object, error) {
	if len(data) >= len(magic) && !bytes.HasPrefix(data, []byte(magic)) {
		return object{}, damage(name, "is damaged, or is not of a Hushdex archive")
	}
	end := len(data) - sha256.Size
	if end < headerStart || sha256.Sum256(data[:end]) != [sha256.Size]byte(data[end:]) {
		return object{}, damage(name, "is cut short or damaged: its checksum fails")
	}
	rest, size := data[headerStart:end], binary.BigEndian.Uint32(data[len(magic):])
	var header archivepb.Header
	switch {
	case uint64(size) > uint64(len(rest)) || proto.Unmarshal(rest[:size], &header) != nil:
		return object{}, damage(name, "is malformed")
	case header.Version != formatVersion:
		return object{}, fmt.Errorf("archive object %s has version %d, and this program reads version %d", name, header.Version, formatVersion)
	case header.Cluster != a.cluster && a.cluster != 0:
		return object{}, damage(name, "belongs to cluster %016x, not to %016x", header.Cluster, a.cluster)
	case header.Name != name:
		return object{}, damage(name, "is in the wrong place: it was written as %.200q", header.Name)
	}
	sealedStart := headerStart + int(size)
	switch {
	case a.nodeKey == nil:
		return object{}, errNoKey
	case !bytes.Equal(header.KeyId, a.nodeKey.id()):
		return object{}, damage(name, "was written under another key")
	case uint64(header.SealedSize) > uint64(end-sealedStart):
		return object{}, damage(name, "is malformed")
	}
	o, secretStart := object{name: name, cluster: header.Cluster, sum: bytes.Clone(data[end:])}, sealedStart+int(header.SealedSize)
	sealed, secret := data[sealedStart:secretStart], data[secretStart:end]
	var err error
	if a.catalogKey != nil && !nodesWrite(name) {
		o.secret, err = a.catalogKey.cipher(header.Salt).Open(secret[:0], nonce[:], secret, data[:secretStart])
	}
	if err == nil {
		o.sealed, err = a.nodeKey.cipher(header.Salt).Open(sealed[:0], nonce[:], sealed, rest[:size])
	}
	if err != nil {
		return object{}, damage(name, "has been altered: it does not decrypt")
	}
	return o, nil
}
