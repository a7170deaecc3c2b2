package publish

import (
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"iter"
	"math"
	"os"
	"path/filepath"

	"github.com/gofrs/flock"
	"github.com/ipld/go-car/v2"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/multiformats/go-multihash"
)

// ReadKey reads a libp2p private key in its protobuf encoding, or from a Kubo node's config file.
func ReadKey(path string) (crypto.PrivKey, error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	var kubo struct{ Identity struct{ PrivKey []byte } }
	if json.Unmarshal(data, &kubo) == nil {
		data = kubo.Identity.PrivKey
	}
	key, err := crypto.UnmarshalPrivateKey(data)
	if err != nil {
		return nil, fmt.Errorf("%s is neither a libp2p private key nor a Kubo config file that holds one", path)
	}
	return key, nil
}

// OwnKey returns the key that dir keeps, which it makes the first time.
func OwnKey(dir string) (crypto.PrivKey, error) {
	if err := os.MkdirAll(dir, 0o700); err != nil {
		return nil, err
	}
	lock := flock.New(filepath.Join(dir, "lock"))
	if err := lock.Lock(); err != nil {
		return nil, err
	}
	defer lock.Close()
	path := filepath.Join(dir, "key")
	if key, err := ReadKey(path); !errors.Is(err, fs.ErrNotExist) {
		return key, err
	}
	key, _, err := crypto.GenerateEd25519Key(nil)
	if err != nil {
		return nil, err
	}
	data, err := crypto.MarshalPrivateKey(key)
	if err != nil {
		return nil, err
	}
	return key, writeFile(path, data)
}

// ReadCAR yields the hash of each block in a CAR file of version 1 or 2, after
// checking the block against it. It stops after the first error.
func ReadCAR(r io.Reader) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		// go-car takes a file that ends just after a block's length for a whole
		// one. The reader counts down, and so shows whether that happened.
		counted := &io.LimitedReader{R: r, N: math.MaxInt64}
		blocks, err := car.NewBlockReader(counted)
		if err != nil {
			yield(nil, fmt.Errorf("not a CAR file: %w", err))
			return
		}
		for n := 1; ; n++ {
			before := counted.N
			block, err := blocks.Next()
			if errors.Is(err, io.EOF) && counted.N == before {
				return
			}
			if err != nil {
				yield(nil, fmt.Errorf("block %d of the CAR file: %w", n, err))
				return
			}
			if !yield(block.Cid().Hash(), nil) {
				return
			}
		}
	}
}
