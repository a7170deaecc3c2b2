package archival

import (
	"context"
	"errors"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/contact"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	manifestQueue loop.Queue = "manifest from the archive"
	proofQueue    loop.Queue = "proof from the archive"
	// The leader is asked every askPeriod, and its word on the group holds for offerLife.
	askPeriod = 250 * time.Millisecond
	offerLife = 2 * time.Second
	// retryPeriod is how long the archive is left alone after a failure.
	retryPeriod = time.Second
	// maxFailures is more copies than an archive keeps.
	maxFailures = 8
)

// An Offer is what a node could be refilled from, by the leader's word.
type Offer struct {
	Copy archive.Copy
	// Need says whether the node's group has any other source.
	Need archivepb.RefillOffer_Need
	// Map is the shard map at Published.
	Published index.Position
	Map       *index.Map
}

// A Reader reads the archive for a node that lacks data. It outlasts the node's disks. Its methods run on the loop.
type Reader struct {
	Env      loop.Env
	Location Location
	Catalog  *contact.Catalog
	Logger   *slog.Logger
	// Name is the node's.
	Name string

	deliver func(replication.Message)

	askAt, offeredAt time.Duration
	// contents is nil until the manifest of offer.Copy has been read.
	contents *archive.Contents
	offer    Offer
	opening  bool

	trouble error
	retryAt time.Duration
	// folder is that of the copy last opened, and failures are the copies for which the node wants an older one.
	folder   string
	failures []*archivepb.RefillRequest_Failure

	streams []*stream
	// reads counts the parts asked for.
	reads int
	log   *logReader
	proof *proof
}

// A proof is a reading of all that would bring some slots back.
type proof struct {
	slots index.Spans
	done  bool
}

// Attach sends all later pages, declines and feeds to a new disk.
func (r *Reader) Attach(deliver func(replication.Message)) {
	r.deliver = deliver
	r.Release()
}

// Release drops all that has been read ahead.
func (r *Reader) Release() { r.streams, r.log, r.proof = nil, nil, nil }

// Ask asks the leader for an offer, if that is due.
func (r *Reader) Ask() {
	if now := r.Env.Now(); now >= r.askAt {
		r.askAt = now + askPeriod
		request := &archivepb.Message_RefillRequest{RefillRequest: &archivepb.RefillRequest{Node: r.Name, Failures: r.failures}}
		r.Catalog.SendToLeader(archive.Wrap(r.Catalog.Cluster(), &archivepb.Message{Body: request}))
	}
}

// OnOffer takes the leader's reply. Unless the group needs the archive, or the node is being refilled already, it reads nothing.
func (r *Reader) OnOffer(m *archivepb.RefillOffer, refilling bool) {
	encoded := codec.NewReader(m.Map)
	shards := index.ReadMap(encoded)
	if encoded.Close() != nil || m.Contents == nil {
		return
	}
	r.offer.Need, r.offer.Published, r.offer.Map, r.offeredAt = m.Need, index.Position(m.Published), shards, r.Env.Now()
	if old := r.contents; old != nil && old.Folder == m.Contents.Folder && old.Attachment == m.Contents.Attachment {
		if m.Contents.Through >= old.Through { // It may be late, or from a leader that was deposed.
			r.contents = m.Contents
		}
		return
	}
	r.contents = nil
	if r.Release(); !r.opening && r.Env.Now() >= r.retryAt && (refilling || r.Needed()) {
		r.open(m.Contents)
	}
}

func (r *Reader) open(contents *archive.Contents) {
	var opened archive.Copy
	r.opening, r.folder = true, contents.Folder
	r.Location.work(r.Env, manifestQueue, contents.Access, func(ctx context.Context, a archive.Archive) (err error) {
		opened, err = a.OpenCopy(ctx, contents)
		return err
	}, func(err error) {
		if r.opening = false; r.note(err) {
			r.contents, r.offer.Copy = contents, opened
		}
	})
}

// note takes the outcome of a reading, and reports whether it has succeeded.
func (r *Reader) note(err error) bool {
	if err != nil {
		if r.retryAt = r.Env.Now() + retryPeriod; r.trouble == nil {
			r.Logger.Error("cannot read the archive", "error", err)
		}
	}
	if damage, is := errors.AsType[*archive.Damage](err); is {
		r.noteDamage(damage.Object)
	}
	r.trouble = err
	return err == nil
}

// noteDamage asks for another copy from now on. Damage to the newest copy's log is no reason, since older ones need that too.
func (r *Reader) noteDamage(object string) {
	known := slices.ContainsFunc(r.failures, func(f *archivepb.RefillRequest_Failure) bool { return f.Folder == r.folder })
	if !known && (len(r.failures) > 0 || r.folder != "" && strings.HasPrefix(object, r.folder)) {
		r.failures = append(r.failures[max(len(r.failures)+1-maxFailures, 0):], &archivepb.RefillRequest_Failure{Folder: r.folder, Object: object})
	}
}

// Needed reports whether the leader has lately said that the node's group has no whole node.
func (r *Reader) Needed() bool {
	return r.offer.Need != archivepb.RefillOffer_NEED_NONE && r.Env.Now() < r.offeredAt+offerLife
}

// Offer returns the last one, and whether its copy can be read now.
func (r *Reader) Offer() (_ Offer, readable bool) {
	return r.offer, r.contents != nil && r.Env.Now() >= r.retryAt && r.offer.Published >= r.offer.Copy.ReadFrom()
}

// Proves reports whether the offer, which must be readable, was found to have some slots whole. If not, it starts to read them.
func (r *Reader) Proves(slots index.Spans) bool {
	if p := r.proof; p != nil && (!p.done || p.slots.Includes(slots)) {
		return p.done
	}
	p, from, contents := &proof{slots: slots}, r.offer.Copy, r.contents
	r.proof = p
	r.Location.work(r.Env, proofQueue, contents.Access, func(ctx context.Context, a archive.Archive) error {
		return a.VerifyRefill(ctx, from, contents, slots)
	}, func(err error) {
		if p.done = true; p == r.proof && !r.note(err) {
			r.proof = nil
		}
	})
	return false
}

// ForgetProof is for a node that keeps its slots after all. The archive may change before it next needs one.
func (r *Reader) ForgetProof() {
	if r.proof != nil && r.proof.done {
		r.proof = nil
	}
}

// Trouble returns why the last reading failed, if it did.
func (r *Reader) Trouble() error { return r.trouble }
