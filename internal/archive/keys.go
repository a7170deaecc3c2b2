package archive

import (
	"bytes"
	"cmp"
	"context"
	"crypto/hkdf"
	"crypto/sha256"
	"encoding/binary"
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/archive/objects"
)

// KeyPurpose is the label under which a Key is derived from the catalog's credential, for Unlock.
const KeyPurpose = "hushdex archive 1"

const (
	keysFolder = "keys/"
	keyIDSize  = 8
)

var errNoKey = errors.New("this part of the archive needs the catalog's credential")

// A Key encrypts objects.
type Key [32]byte

func (k *Key) derive(salt []byte, purpose string) *Key {
	derived, err := hkdf.Key(sha256.New, k[:], salt, purpose, len(k))
	if err != nil {
		panic(err) // It fails only for other lengths.
	}
	return (*Key)(derived)
}

func (k *Key) id() []byte { return k.derive(nil, "key id")[:keyIDSize] }

// OfCatalog returns the same archive for a cluster's catalog, which can open all of it. Objects of any other cluster are damage.
// The keys follow from the sealing secret, and so outlast the credentials.
func (a Archive) OfCatalog(cluster uint64, sealingSecret [32]byte) Archive {
	return a.withKey(cluster, (*Key)(&sealingSecret).derive(binary.BigEndian.AppendUint64(nil, cluster), KeyPurpose))
}

func (a Archive) withKey(cluster uint64, key *Key) Archive {
	a.cluster, a.catalogKey, a.nodeKey = cluster, key, key.derive(nil, "nodes")
	return a
}

// NodeAccess returns what a node needs for OfNode.
func (a Archive) NodeAccess() *archivepb.Access {
	return &archivepb.Access{Cluster: a.cluster, Key: a.nodeKey[:]}
}

// OfNode returns the same archive for a node, which can open only the copies of the index and the log's sealed changes.
func (a Archive) OfNode(access *archivepb.Access) Archive {
	a.cluster, a.catalogKey, a.nodeKey = access.GetCluster(), nil, new(Key)
	copy(a.nodeKey[:], access.GetKey())
	return a
}

func keyName(credential *Key) string { return fmt.Sprintf("%s%x", keysFolder, credential.id()) }

// Unlock is OfCatalog for a restore, which has only a credential for which StoreKey was called.
func (a Archive) Unlock(ctx context.Context, credential *Key) (Archive, error) {
	o, err := a.withKey(a.cluster, credential).get(ctx, keyName(credential))
	if isMissing(err) {
		if number, listErr := a.newestIn(ctx, logFolder); listErr == nil && number == 0 {
			return a, ErrEmpty
		}
		return a, fmt.Errorf("%w: no leader of this archive's catalog has run with these credentials, or the object is lost", err)
	}
	if errors.Is(err, objects.ErrUnmarked) { // A folder that still has a copy is no bare mount point.
		if _, noTail := a.Tail(ctx); errors.Is(noTail, ErrEmpty) {
			err = cmp.Or(a.checkNoCopy(ctx), err)
		}
	}
	if err != nil {
		return a, err
	}
	if len(o.secret) != len(Key{}) {
		return a, damage(o.name, "is malformed")
	}
	return a.withKey(o.cluster, (*Key)(o.secret)), nil
}

// CheckKey returns an error unless a credential unlocks the archive.
func (a Archive) CheckKey(ctx context.Context, credential *Key) error {
	unlocked, err := a.Unlock(ctx, credential)
	if err == nil && !bytes.Equal(unlocked.catalogKey[:], a.catalogKey[:]) {
		return damage(keyName(credential), "holds another key")
	}
	return err
}

// StoreKey lets a credential unlock the archive, unless it does already. The log must be known to be this cluster's.
func (a Archive) StoreKey(ctx context.Context, credential *Key) error {
	err := a.CheckKey(ctx, credential)
	if !IsDamage(err) {
		return err
	}
	_, err = a.withKey(a.cluster, credential).putAgain(ctx, keyName(credential), body{secret: a.catalogKey[:]})
	return err
}

func retiredName(credential *Key) string { return keyName(credential) + "-retired" }

// NoteRetired records that the cluster no longer trusts some credentials. They still unlock the archive.
func (a Archive) NoteRetired(ctx context.Context, credentials []*Key) error {
	for _, credential := range credentials {
		noted, err := a.exists(ctx, retiredName(credential))
		if err == nil && !noted {
			_, err = a.put(ctx, retiredName(credential), body{})
		}
		if err != nil && !errors.Is(err, errTaken) {
			return err
		}
	}
	return nil
}

// FindRetired returns the name of the object that NoteRetired has left for one of some credentials, or "".
func (a Archive) FindRetired(ctx context.Context, credentials []*Key) (string, error) {
	for _, credential := range credentials {
		if noted, err := a.exists(ctx, retiredName(credential)); noted || err != nil {
			return retiredName(credential), err
		}
	}
	return "", nil
}
