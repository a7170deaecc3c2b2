package publisher

import (
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path"
	"path/filepath"
	"slices"
	"strings"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/gofrs/flock"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/platform/wal"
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
	// An Ed25519 key is stored with its public half, which serves as a checksum.
	signature, err := key.Sign(nil)
	if sound, _ := key.GetPublic().Verify(nil, signature); err != nil || !sound {
		return nil, fmt.Errorf("restore %s, whose private key does not match its public key", path)
	}
	return key, nil
}

// ownKey returns the key that dir keeps, which it makes the first time.
func ownKey(dir string) (crypto.PrivKey, error) {
	if err := wal.MakeDir(vfs.Default, dir); err != nil {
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
	return key, wal.WriteFile(path, data)
}

// Providers returns the peer IDs of those who have a chain in dir.
func Providers(dir string) (ids []string, _ error) {
	// A pattern that ended in "head" would list each chain's folder, which may have a file for every block.
	chains, err := fs.Glob(os.DirFS(dir), "v1/*")
	for _, chain := range chains {
		if _, err := os.Lstat(filepath.Join(dir, chain, "head")); err == nil {
			ids = append(ids, path.Base(chain))
		}
	}
	return ids, err
}

// FolderKey returns the key that dir keeps, which it makes the first time, and the other providers
// that have a chain there. It refuses a folder that holds only others' chains, since whoever
// asks for that has most likely forgotten to name their key.
func FolderKey(dir string) (_ crypto.PrivKey, others []string, err error) {
	var own peer.ID
	// The chains are listed first: another run writes its key before its head.
	others, err = Providers(dir)
	if err != nil {
		return nil, nil, err
	}
	key, err := ReadKey(filepath.Join(dir, "key"))
	if err == nil {
		own, err = peer.IDFromPrivateKey(key)
	}
	if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, nil, err
	}
	if i := slices.Index(others, own.String()); i >= 0 {
		others = slices.Delete(others, i, i+1)
	} else if len(others) > 0 {
		return nil, nil, fmt.Errorf("%s holds the chain of provider %s: give its --key again, or another --dir to publish as a new provider",
			dir, strings.Join(others, " and "))
	}
	key, err = ownKey(dir)
	return key, others, err
}
