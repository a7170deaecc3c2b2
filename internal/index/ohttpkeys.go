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
}

// OHTTPKeys says which keys the fronts accept. The zero value is a cluster that has never rotated.
type OHTTPKeys struct {
	// Keys has the oldest first.
	Keys []OHTTPKey `json:"keys,omitempty"`
	// Staged is set while the newest key is on its way to the fronts, so that none may offer it yet.
	Staged bool `json:"staged,omitempty"`
}

// Accepted returns every key that opens requests. A cluster's first has no salt, so it needs no record in the log.
func (k OHTTPKeys) Accepted() []OHTTPKey {
	if len(k.Keys) == 0 {
		return []OHTTPKey{{ID: 1}}
	}
	return k.Keys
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
func (k OHTTPKeys) Stage(salt [16]byte) (OHTTPKeys, error) {
	if k.Staged {
		return k, errRotating
	}
	if len(k.Keys) >= MaxOHTTPKeys {
		return k, fmt.Errorf("%d keys are accepted already: retire the old ones first", len(k.Keys))
	}
	return OHTTPKeys{append(slices.Clone(k.Accepted()), OHTTPKey{k.Offered().ID + 1, salt}), true}, nil
}

// Retire returns the offered key alone.
func (k OHTTPKeys) Retire() (OHTTPKeys, error) {
	if k.Staged {
		return k, errRotating
	}
	return OHTTPKeys{Keys: []OHTTPKey{k.Offered()}}, nil
}

func (k OHTTPKeys) append(dst []byte) []byte {
	return codec.AppendBool(codec.AppendList(dst, k.Keys, func(key OHTTPKey, dst []byte) []byte {
		return append(codec.AppendUint(dst, key.ID), key.Salt[:]...)
	}), k.Staged)
}

func readOHTTPKeys(r *codec.Reader) OHTTPKeys {
	k := OHTTPKeys{codec.List(r, func(r *codec.Reader) (key OHTTPKey) {
		key.ID = codec.Uint[uint8](r)
		copy(key.Salt[:], r.Fixed(len(key.Salt)))
		return key
	}), r.Bool()}
	if len(k.Keys) == 0 || len(k.Keys) > MaxOHTTPKeys || k.Staged && len(k.Keys) < 2 {
		r.Fail()
	}
	return k
}
