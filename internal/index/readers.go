package index

import (
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"
	"regexp"
	"slices"
	"strings"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

const (
	// MaxReaderKeys bounds the list, since every server reports the use of each key twice a second.
	MaxReaderKeys = 256
	// MaxRate bounds a floor or a cap, in lookups a second.
	MaxRate = 1_000_000_000
	// TokenPrefix starts every reader's token.
	TokenPrefix = "hdxr_"
	// Keyless is the name under which all readers without a key are counted.
	Keyless = "keyless"
)

// A TokenHash is the SHA-256 of a reader's token. Tokens are random, so it needs no salt.
type TokenHash [sha256.Size]byte

// A ReaderID stands for a key in servers' reports. It is 0 for the readers without one.
type ReaderID uint64

// ID returns that of the key with this hash.
func (h TokenHash) ID() ReaderID { return ReaderID(binary.BigEndian.Uint64(h[:]) | 1) }

// A ReaderKey is what the cluster keeps of one reader's key.
type ReaderKey struct {
	Name string
	Hash TokenHash
	// Floor and Cap are in lookups a second, over the whole cluster. 0 means none.
	Floor, Cap uint32
}

// Readers says who may read the index, and how much. The zero value lets anyone. It is never changed once shared.
type Readers struct {
	Keys []ReaderKey
	// KeysOnly turns readers without a key away. Otherwise KeylessCap, unless it is 0, bounds their lookups a second together.
	KeysOnly   bool
	KeylessCap uint32
	// NarrowedAt is the version of the last map that took access away from anyone, or 0.
	NarrowedAt uint64
}

// IsZero reports whether the list has never been changed.
func (r Readers) IsZero() bool { return r.NarrowedAt == 0 && r.Equal(Readers{}) }

// Equal reports whether two lists let the same readers do the same.
func (r Readers) Equal(other Readers) bool {
	return slices.Equal(r.Keys, other.Keys) && r.KeysOnly == other.KeysOnly && r.KeylessCap == other.KeylessCap
}

// Restored returns the list for a new cluster, whose maps have other versions.
func (r Readers) Restored() Readers {
	r.NarrowedAt = 0
	return r
}

// Named returns the key of a name.
func (r Readers) Named(name string) (ReaderKey, error) {
	if i := slices.IndexFunc(r.Keys, func(k ReaderKey) bool { return k.Name == name }); i >= 0 {
		return r.Keys[i], nil
	}
	return ReaderKey{}, fmt.Errorf("no reader is named %q; `hushdex reader list` shows them", name)
}

var readerName = regexp.MustCompile(`^[a-zA-Z0-9][a-zA-Z0-9._-]{0,62}$`)

// Check returns an error for a key that no list may have.
func (k ReaderKey) Check() error {
	switch {
	case !readerName.MatchString(k.Name):
		return errors.New("a reader's name has up to 63 letters, digits, dots, dashes and underscores, and starts with a letter or digit")
	case strings.HasPrefix(k.Name, TokenPrefix):
		return errors.New("that is a reader's token: give its name, which `hushdex reader list` shows")
	case k.Name == Keyless:
		return fmt.Errorf("%q stands for the readers without a key, which `hushdex reader keyless` changes", Keyless)
	case max(k.Floor, k.Cap) > MaxRate:
		return fmt.Errorf("a floor or cap is at most %d lookups a second", MaxRate)
	case k.Cap != 0 && k.Floor > k.Cap:
		return fmt.Errorf("a floor of %d is above the cap of %d", k.Floor, k.Cap)
	}
	return nil
}

// Add returns the list with a further key. Adding the same key again changes nothing.
func (r Readers) Add(key ReaderKey) (Readers, error) {
	switch {
	case slices.Contains(r.Keys, key):
		return r, nil
	case slices.ContainsFunc(r.Keys, func(k ReaderKey) bool { return k.Name == key.Name || k.Hash.ID() == key.Hash.ID() }):
		return r, fmt.Errorf("reader %s has a key already: `hushdex reader set` changes it, and `hushdex reader revoke` ends it", key.Name)
	case len(r.Keys) >= MaxReaderKeys:
		return r, fmt.Errorf("there are %d readers' keys already: revoke one first", MaxReaderKeys)
	}
	r.Keys = append(slices.Clone(r.Keys), key)
	return r, key.Check()
}

// Set returns the list with another floor or cap for a reader. Either stays as it is if it is nil.
func (r Readers) Set(name string, floor, ceiling *uint32) (Readers, error) {
	key, err := r.Named(name)
	if err != nil {
		return r, err
	}
	i := slices.Index(r.Keys, key)
	if floor != nil {
		key.Floor = *floor
	}
	if ceiling != nil {
		key.Cap = *ceiling
	}
	r.Keys = slices.Clone(r.Keys)
	r.Keys[i] = key
	return r, key.Check()
}

// Revoke returns the list without a reader's key, for the map of some version.
func (r Readers) Revoke(name string, version uint64) (Readers, error) {
	key, err := r.Named(name)
	r.Keys, r.NarrowedAt = slices.DeleteFunc(slices.Clone(r.Keys), func(k ReaderKey) bool { return k == key }), version
	return r, err
}

// SetKeyless returns the list with other terms for readers without a key, for the map of some version.
func (r Readers) SetKeyless(refused bool, ceiling uint32, version uint64) Readers {
	if refused && !r.KeysOnly {
		r.NarrowedAt = version
	}
	r.KeysOnly, r.KeylessCap = refused, ceiling
	return r
}

// Append encodes r.
func (r Readers) Append(dst []byte) []byte {
	dst = codec.AppendList(dst, r.Keys, func(k ReaderKey, dst []byte) []byte {
		return codec.AppendUint(codec.AppendUint(append(codec.AppendBytes(dst, k.Name), k.Hash[:]...), k.Floor), k.Cap)
	})
	return codec.AppendUint(codec.AppendUint(codec.AppendBool(dst, r.KeysOnly), r.KeylessCap), r.NarrowedAt)
}

// ReadReaders decodes Readers.
func ReadReaders(r *codec.Reader) Readers {
	keys := codec.List(r, func(r *codec.Reader) (k ReaderKey) {
		k.Name = r.Text()
		copy(k.Hash[:], r.Fixed(len(k.Hash)))
		k.Floor, k.Cap = codec.Uint[uint32](r), codec.Uint[uint32](r)
		return k
	})
	return Readers{keys, r.Bool(), codec.Uint[uint32](r), r.Uint64()}
}
