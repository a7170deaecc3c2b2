package test

import (
	"bytes"
	"encoding/base32"
	"encoding/base64"
	"encoding/hex"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/mr-tron/base58"
	"github.com/multiformats/go-base36"
	"github.com/multiformats/go-multihash"
)

// secretSize is how much of a secret counts as a leak: as much as the index keeps of a second hash.
const secretSize = 12

// A scanner finds secrets in data, raw or in a usual encoding, wherever in an encoded text they start.
type scanner map[[8]byte][]needle

type needle struct {
	what string
	text []byte
}

// bitEncodings are those in which each character stands for so many bits.
var bitEncodings = map[string]struct {
	bits   int
	encode func([]byte) string
}{
	"raw":       {8, func(b []byte) string { return string(b) }},
	"hex":       {4, hex.EncodeToString},
	"HEX":       {4, func(b []byte) string { return strings.ToUpper(hex.EncodeToString(b)) }},
	"BASE32":    {5, base32.StdEncoding.EncodeToString},
	"base32":    {5, func(b []byte) string { return strings.ToLower(base32.StdEncoding.EncodeToString(b)) }},
	"base64":    {6, base64.StdEncoding.EncodeToString},
	"base64url": {6, base64.URLEncoding.EncodeToString},
}

func (s scanner) addText(what, text string) {
	start := [8]byte([]byte(text))
	s[start] = append(s[start], needle{what, []byte(text)})
}

// add looks for the last bytes of a secret, which must be random, and for the
// whole of it in the encodings that change with every byte.
func (s scanner) add(what string, secret []byte) {
	s.addPart(what, secret[len(secret)-secretSize:])
	s.addText(what+" in base58", base58.Encode(secret))
	s.addText(what+" in base36", base36.EncodeToStringLc(secret))
}

func (s scanner) addPart(what string, part []byte) {
	for name, e := range bitEncodings {
		for shift := 0; shift == 0 || 8*shift%e.bits != 0; shift++ {
			// Keep the characters that depend on no byte before or after the part.
			text := e.encode(append(make([]byte, shift), part...))
			s.addText(what+" in "+name, text[(8*shift+e.bits-1)/e.bits:8*(shift+len(part))/e.bits])
		}
	}
	s.addText(what+" as Go prints bytes", strings.Trim(fmt.Sprintf("%d", part), "[]"))
}

func (s scanner) addHash(hash multihash.Multihash) {
	s.add("a content hash", hash)
	s.addPart("a content hash", hash[2:2+secretSize])
	for _, codec := range []uint64{cid.Raw, cid.DagProtobuf} {
		s.add("a CID", cid.NewCidV1(codec, hash).Bytes())
	}
}

func (s scanner) addPeer(id peer.ID) {
	s.add("a peer ID", []byte(id))
	s.add("a peer ID", peer.ToCid(id).Bytes())
	s.add("a peer ID's text", []byte(id.String()))
}

// find names the first secret in data, or returns "".
func (s scanner) find(data []byte) string {
	for ; len(data) >= 8; data = data[1:] {
		for _, n := range s[[8]byte(data)] {
			if bytes.HasPrefix(data, n.text) {
				return n.what
			}
		}
	}
	return ""
}

// findInFiles searches the names and contents of the files at and below root. It also counts their bytes.
func (s scanner) findInFiles(root string) (leaks []string, size int) {
	check(filepath.WalkDir(root, func(path string, entry fs.DirEntry, err error) error {
		if err != nil || entry.IsDir() {
			return err
		}
		data, err := os.ReadFile(path)
		size += len(data)
		if what := s.find(append(data, path...)); what != "" {
			leaks = append(leaks, what+", in "+path)
		}
		return err
	}))
	return leaks, size
}

func TestTheScannerFindsEveryEncodingAtEveryAlignment(t *testing.T) {
	t.Parallel()
	p, s := newProvider(t, "", ""), scanner{}
	hash := p.hashes(1)[0]
	s.addHash(hash)
	s.addPeer(p.id)
	for name, e := range bitEncodings {
		for shift := range 16 {
			for _, secret := range [][]byte{hash, hash[2:14], []byte(p.id), []byte(p.id.String())} {
				if s.find([]byte(e.encode(bytes.Join([][]byte{p.bytes(shift), secret, p.bytes(7)}, nil)))) == "" {
					t.Errorf("missed %x in %s after %d bytes", secret, name, shift)
				}
			}
		}
		if what := s.find([]byte(e.encode(p.bytes(1 << 16)))); what != "" {
			t.Errorf("found %s in noise", what)
		}
	}
	v1 := cid.NewCidV1(cid.DagProtobuf, hash)
	for _, text := range []string{hash.B58String(), v1.String(), must(v1.StringOfBase('z')), must(v1.StringOfBase('k')), fmt.Sprintf("%d", []byte(hash))} {
		if s.find([]byte("GET /"+text+" HTTP/1.1")) == "" {
			t.Errorf("missed %s", text)
		}
	}
}
