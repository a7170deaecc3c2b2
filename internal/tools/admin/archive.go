package admin

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/mesh"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// An ArchiveClient asks the catalog about its archive.
type ArchiveClient interface {
	Status(done func(control.Status, error))
	SnapshotArchive(from uint64, done func(control.Snapshot, error))
	VerifyArchive(id uint64, done func(control.Verification, error))
}

// ArchiveOf returns the ArchiveClient of a catalog.
func ArchiveOf(catalog *control.Client) ArchiveClient { return archiveClient{catalog} }

type archiveClient struct{ *control.Client }

// SnapshotArchive is called with 0, and then with the last result's From until that is Done.
func (c archiveClient) SnapshotArchive(from uint64, done func(control.Snapshot, error)) {
	control.Inquire(c.Client, operator.Command{Verb: operator.SnapshotArchive, Request: from}, done)
}

// VerifyArchive is called with the same random id until the result is Done.
func (c archiveClient) VerifyArchive(id uint64, done func(control.Verification, error)) {
	control.Inquire(c.Client, operator.Command{Verb: operator.VerifyArchive, Request: id}, done)
}

// ArchiveKeys returns the keys by which the catalog's credential may unlock an archive: one for each of its sets, newest first.
func ArchiveKeys(catalog *mesh.Credential) (keys []*archive.Key, err error) {
	secrets, err := catalog.Secrets(archive.KeyPurpose)
	for _, set := range slices.Backward(catalog.Sets()) {
		keys = append(keys, new(archive.Key(secrets[set])))
	}
	return keys, err
}

// SnapshotArchive has the nodes make a whole new copy of their entries. progress sees each state on the way, and may end the wait.
func SnapshotArchive(ctx context.Context, client ArchiveClient, progress func(control.Snapshot) error) (s control.Snapshot, err error) {
	for ; ; time.Sleep(2 * pollPeriod) {
		from := s.From
		s, err = wire.Promise(func(done func(control.Snapshot, error)) { client.SnapshotArchive(from, done) })(ctx)
		if errors.Is(err, control.ErrUnavailable) && from != 0 { // The next leader goes on with the copy.
			s = control.Snapshot{From: from, Obstacle: err.Error()}
		} else if err != nil || s.Done {
			return s, err
		}
		if err := progress(s); err != nil {
			return s, err
		}
	}
}

// VerifyArchive has the catalog's leader read all that a restore would. A new leader starts again.
func VerifyArchive(ctx context.Context, client ArchiveClient) (control.Verification, error) {
	for id := rand.Uint64() | 1; ; time.Sleep(2 * pollPeriod) {
		result, err := wire.Promise(func(done func(control.Verification, error)) { client.VerifyArchive(id, done) })(ctx)
		if err != nil || result.Done {
			return result, err
		}
	}
}

// VerifyAttached repeats VerifyArchive until it passes, or has kept failing for a while. The leader overcomes brief trouble by itself.
func VerifyAttached(ctx context.Context, client ArchiveClient, patience time.Duration) (control.Verification, error) {
	for deadline := (time.Time{}); ; time.Sleep(time.Second) {
		began := time.Now()
		result, err := VerifyArchive(ctx, client)
		if deadline.IsZero() || err != nil && time.Since(began) > patience { // A long copy may see several elections.
			deadline = time.Now().Add(patience)
		}
		if err == nil && result.Problem == "" || ctx.Err() != nil || time.Now().After(deadline) {
			return result, err
		}
	}
}

// AwaitArchive returns the cluster's status once it is ready, or else as it is after a wait.
func AwaitArchive(ctx context.Context, client ArchiveClient, wait time.Duration, ready func(control.Status) bool) (control.Status, error) {
	for deadline := time.Now().Add(wait); ; time.Sleep(pollPeriod) {
		status, err := wire.Promise(client.Status)(ctx)
		if err == nil && ready(status) || err != nil && !errors.Is(err, control.ErrUnavailable) || time.Now().After(deadline) {
			return status, err
		}
	}
}
