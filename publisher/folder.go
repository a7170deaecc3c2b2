package publisher

import (
	"context"
	"crypto/sha256"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"

	"github.com/gofrs/flock"
	"github.com/ipfs/go-cid"
	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/wal"
	"github.com/hushdex/hushdex/publisher/internal/pack"
)

const (
	// packAfter is how many advertisements one process saves as files before it turns the folder to packs.
	packAfter = 64
	// packedHead is what the file "head" holds from then on.
	packedHead = "packed"
)

// writeFile is a variable so that a test can make it fail.
var writeFile = wal.WriteFile

// An UnknownOutcomeError reports that the disk failed at a point where the changes could neither be made durable nor taken
// back. They may be published, all or none. To settle that, publish them again, or remove their contexts.
type UnknownOutcomeError struct{ Err error }

func (e *UnknownOutcomeError) Error() string {
	return "the change may have been saved, and may be published: " + e.Err.Error()
}

func (e *UnknownOutcomeError) Unwrap() error { return e.Err }

// A folder stores one chain's blocks and its head. It starts with a file for each block, named by its CID, the newest
// advertisement's CID in "head", and those that have been there in "heads". That costs several syncs for each advertisement,
// so a busy publisher turns it to packs for good: new blocks and the head are then saved together, in "packs".
// Any number of processes may use a folder at once.
type folder struct {
	dir   string
	packs *pack.Store
	// saved counts the advertisements that this process has saved.
	saved      atomic.Int64
	turnSynced atomic.Bool
}

// A block is an advertisement or a chunk of entries.
type block struct {
	id   cid.Cid
	data []byte
}

// A tip is where a chain stands.
type tip struct {
	head cid.Cid
	// quiet is an advertisement at which no replacement was under way, or cid.Undef. Only packs keep it.
	quiet cid.Cid
}

func (t tip) encode() []byte {
	return codec.AppendBytes(codec.AppendBytes(nil, t.head.Bytes()), t.quiet.Bytes())
}

func decodeTip(state []byte) (t tip, err error) {
	r := codec.NewReader(state)
	if head := r.Bytes(); len(head) > 0 {
		if t.head, err = cid.Cast(head); err != nil {
			return tip{}, err
		}
	}
	if quiet := r.Bytes(); len(quiet) > 0 {
		t.quiet, err = cid.Cast(quiet)
	}
	return t, errors.Join(err, r.Close())
}

// Head returns the newest advertisement, or cid.Undef.
func (f *folder) Head() (cid.Cid, error) {
	t, _, err := f.tip()
	return t.head, err
}

func (f *folder) tip() (t tip, packed bool, err error) {
	path := f.headPath()
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return f.tipWithoutHead()
	} else if err != nil {
		return tip{}, false, err
	}
	if text := strings.TrimSpace(string(data)); text != packedHead {
		if t.head, err = cid.Decode(text); err != nil {
			return tip{}, false, fmt.Errorf("%s: %w", path, err)
		}
		return t, false, nil
	}
	state, err := f.packs.State()
	if err == nil && len(state) == 0 {
		err = fmt.Errorf("%s lacks its packs: restore them, or move the folder's chain away to start a new one", f.dir)
	} else if err == nil {
		t, err = decodeTip(state)
	}
	return t, true, err
}

// tipWithoutHead tells an empty chain from one that has lost the file "head". That is written before the others that name a head.
func (f *folder) tipWithoutHead() (t tip, packed bool, err error) {
	state, err := f.packs.State()
	if err == nil && len(state) > 0 {
		t, err = decodeTip(state)
	}
	if _, unlisted := os.Stat(filepath.Join(f.dir, headsFile)); err != nil || !t.head.Defined() && errors.Is(unlisted, fs.ErrNotExist) {
		return tip{}, false, err
	}
	if _, err := os.Stat(f.headPath()); err == nil { // another process has just started the chain
		return f.tip()
	}
	return tip{}, false, fmt.Errorf("restore %s, which is missing, or move the folder's chain away to start a new one", f.headPath())
}

func (f *folder) headPath() string { return filepath.Join(f.dir, "head") }

func (f *folder) blockPath(id cid.Cid) string { return filepath.Join(f.dir, id.String()) }

func (f *folder) setHead(head cid.Cid) error {
	return writeFile(f.headPath(), []byte(head.String()+"\n"))
}

// lock keeps others from moving the head. It waits in the kernel's queue, since a busy process could starve one that polls.
func (f *folder) lock(ctx context.Context) (*flock.Flock, error) {
	lock, locked := flock.New(filepath.Join(f.dir, "lock")), make(chan error)
	go func() {
		select {
		case locked <- lock.Lock():
		case <-ctx.Done():
			lock.Close()
		}
	}()
	select {
	case err := <-locked:
		return lock, err
	case <-ctx.Done():
		return nil, context.Cause(ctx)
	}
}

// Has reports whether the folder holds a block.
func (f *folder) Has(id cid.Cid) bool {
	_, err := os.Stat(f.blockPath(id))
	if digest, ours := digestOf(id); err != nil && ours {
		_, err = f.packs.Get(digest)
	}
	return err == nil
}

// get returns a block, or an error that wraps fs.ErrNotExist if the folder lacks it. With a damaged file's error, it returns what that holds.
func (f *folder) get(id cid.Cid) ([]byte, error) {
	digest, ours := digestOf(id)
	if !ours {
		return nil, fs.ErrNotExist
	}
	data, err := os.ReadFile(f.blockPath(id))
	if errors.Is(err, fs.ErrNotExist) {
		if data, err := f.packs.Get(digest); !errors.Is(err, fs.ErrNotExist) {
			return data, err
		}
	}
	if err != nil {
		return nil, err
	} else if sha256.Sum256(data) != digest {
		return data, fmt.Errorf("restore %s, which does not match its CID", f.blockPath(id))
	}
	return data, nil
}

// digestOf fails for a CID of a kind that no folder makes.
func digestOf(id cid.Cid) (_ pack.Digest, ours bool) {
	if !id.Defined() {
		return pack.Digest{}, false
	}
	hash, err := multihash.Decode(id.Hash())
	if err != nil || hash.Code != multihash.SHA2_256 || hash.Length != sha256.Size {
		return pack.Digest{}, false
	}
	return pack.Digest(hash.Digest), true
}

// put saves a block that no advertisement names yet.
func (f *folder) put(b block) error {
	if _, packed, err := f.tip(); err != nil {
		return err
	} else if packed {
		return f.pack(nil, []block{b})
	}
	return writeFile(f.blockPath(b.id), b.data)
}

func (f *folder) pack(state []byte, blocks []block) error {
	list := make([]pack.Block, len(blocks))
	for i, b := range blocks {
		digest, _ := digestOf(b.id)
		list[i] = pack.Block{Digest: digest, Data: b.data}
	}
	return f.packs.Append(state, list)
}

// advance saves some chunks and advertisements, and moves the head to the last of those. If it fails, the chain is as it was,
// unless the error is an *UnknownOutcomeError. The caller holds the lock.
func (f *folder) advance(chunks, ads []block, quiet bool) (packed bool, _ error) {
	before, packed, err := f.tip()
	if err != nil {
		return false, err
	}
	if f.saved.Add(int64(len(ads))) > packAfter {
		f.packs.Upgrade()
	} else if !packed {
		return false, f.advanceInFiles(before.head, chunks, ads)
	}
	if err := f.turnToPacks(before, packed); err != nil {
		return false, err
	}
	next := tip{ads[len(ads)-1].id, before.quiet}
	if quiet {
		next.quiet = next.head
	}
	if err = f.pack(next.encode(), append(chunks, ads...)); errors.Is(err, pack.ErrMaybeSaved) {
		return true, &UnknownOutcomeError{err}
	}
	return true, err
}

// turnToPacks leaves the chain as it is, so it may fail at any step. Each process writes "head" once, since
// the one that first did may have failed to sync it.
func (f *folder) turnToPacks(now tip, packed bool) (err error) {
	if !packed {
		err = f.pack(now.encode(), nil)
	}
	if err == nil && (!packed || !f.turnSynced.Load()) {
		err = writeFile(f.headPath(), []byte(packedHead+"\n"))
		f.turnSynced.Store(err == nil)
	}
	return err
}

func (f *folder) advanceInFiles(before cid.Cid, chunks, ads []block) (err error) {
	head := ads[len(ads)-1].id
	defer func() {
		if err == nil {
			f.noteHeads(before, head)
		}
		// Repair could take what a failed run has left for the end of the chain.
		if now, unread := f.Head(); err != nil && unread == nil && now == before {
			for _, ad := range ads {
				_ = os.Remove(f.blockPath(ad.id))
			}
		}
	}()
	for _, b := range append(chunks, ads...) {
		if err := writeFile(f.blockPath(b.id), b.data); err != nil {
			return err
		}
	}
	if err = f.setHead(head); err == nil {
		return nil
	}
	if now, unread := f.Head(); unread == nil && now == before {
		return err
	}
	// Only the sync has failed. An index may have fetched the new head already, so it is written again and not taken back.
	if f.setHead(head) != nil {
		return &UnknownOutcomeError{err}
	}
	return nil
}
