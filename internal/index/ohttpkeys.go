package index

import (
	"errors"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

// MaxOHTTPKeys bounds the keys that are accepted at once.
const MaxOHTTPKeys = 16

// An OHTTPKey names one Oblivious HTTP key. The key itself also takes the node credential.
type OHTTPKey struct {
	ID   uint8    `json:"id"`
	Salt [16]byte `json:"-"`
	// Set is the ID of that credential's set, which is empty for a cluster's first.
	Set string `json:"credentials,omitempty"`
}

// OHTTPKeys says which keys the fronts accept. The zero value is a cluster of release 202b94c or earlier that has never rotated.
type OHTTPKeys struct {
	// Keys has the oldest first.
	Keys []OHTTPKey `json:"keys,omitempty"`
	// Staged is set while the newest key is on its way to the fronts, so that none may offer it yet.
	Staged bool `json:"staged,omitempty"`
	// PlannedBits is the shortest prefix that a pin is given, for an index that is yet to grow.
	PlannedBits uint8 `json:"planned_bits,omitempty"`
}

// Accepted returns every key that opens requests. The first key of those releases has no salt.
func (k OHTTPKeys) Accepted() []OHTTPKey {
	if len(k.Keys) == 0 {
		return []OHTTPKey{{ID: 1}}
	}
	return k.Keys
}

// IDs has a byte for each key that opens requests.
func (k OHTTPKeys) IDs() string {
	var ids []byte
	for _, key := range k.Accepted() {
		ids = append(ids, key.ID)
	}
	return string(ids)
}

// Offered returns the key that new readers are given.
func (k OHTTPKeys) Offered() OHTTPKey {
	keys := k.Accepted()
	if k.Staged {
		return keys[len(keys)-2]
	}
	return keys[len(keys)-1]
}

var errRotating = errors.New("a new key is on its way to the nodes; try again")

// Stage returns the keys with a new one, which is accepted and not yet offered.
func (k OHTTPKeys) Stage(salt [16]byte, set string) (OHTTPKeys, error) {
	if k.Staged {
		return k, errRotating
	}
	if len(k.Keys) >= MaxOHTTPKeys {
		return k, fmt.Errorf("%d keys are accepted already: retire the old ones first", len(k.Keys))
	}
	return OHTTPKeys{append(slices.Clone(k.Accepted()), OHTTPKey{k.Offered().ID + 1, salt, set}), true, k.PlannedBits}, nil
}

// Offer returns the keys with the newest offered.
func (k OHTTPKeys) Offer() OHTTPKeys {
	k.Staged = false
	return k
}

// Size returns the keys with other PlannedBits.
func (k OHTTPKeys) Size(bits uint8) (OHTTPKeys, error) {
	if bits > KeyBits {
		return k, fmt.Errorf("a prefix has at most %d bits", KeyBits)
	}
	return OHTTPKeys{k.Accepted(), k.Staged, bits}, nil
}

// Retire returns the offered key alone.
func (k OHTTPKeys) Retire() (OHTTPKeys, error) {
	if k.Staged {
		return k, errRotating
	}
	return OHTTPKeys{Keys: []OHTTPKey{k.Offered()}, PlannedBits: k.PlannedBits}, nil
}

// append ends with a number that has Staged in its lowest bit, and PlannedBits above it.
// If any key is of a later set than the first, it starts with an empty list of keys, and the list of their sets.
func (k OHTTPKeys) append(dst []byte) []byte {
	if slices.ContainsFunc(k.Keys, func(key OHTTPKey) bool { return key.Set != "" }) {
		dst = codec.AppendList(codec.AppendCount(dst, 0), k.Keys, func(key OHTTPKey, dst []byte) []byte { return codec.AppendBytes(dst, key.Set) })
	}
	last := uint64(k.PlannedBits) << 1
	if k.Staged {
		last++
	}
	return codec.AppendUint(codec.AppendList(dst, k.Keys, func(key OHTTPKey, dst []byte) []byte {
		return append(codec.AppendUint(dst, key.ID), key.Salt[:]...)
	}), last)
}

func readOHTTPKey(r *codec.Reader) (key OHTTPKey) {
	key.ID = codec.Uint[uint8](r)
	copy(key.Salt[:], r.Fixed(len(key.Salt)))
	return key
}

func readOHTTPKeys(r *codec.Reader) OHTTPKeys {
	k := OHTTPKeys{Keys: codec.List(r, readOHTTPKey)}
	if len(k.Keys) == 0 {
		sets := codec.List(r, (*codec.Reader).Text)
		if k.Keys = codec.List(r, readOHTTPKey); len(k.Keys) != len(sets) {
			r.Fail()
			return k
		}
		for i, set := range sets {
			k.Keys[i].Set = set
		}
	}
	last := r.Uint64()
	k.Staged, k.PlannedBits = last&1 != 0, uint8(last>>1)
	if last>>1 > KeyBits || len(k.Keys) == 0 || len(k.Keys) > MaxOHTTPKeys || k.Staged && len(k.Keys) < 2 {
		r.Fail()
	}
	return k
}
