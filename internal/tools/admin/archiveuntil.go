package admin

import (
	"cmp"
	"context"
	"errors"
	"fmt"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A Branch describes a separate cluster that RunUntil has made.
type Branch struct {
	// Position is the last of the original's that it has.
	Position uint64
	Later    []*LaterCommand
	Chains   []LaterChain
	// Map names the nodes that it needs.
	Map *index.Map
}

// RunUntil makes a member's folder and an archive for a separate cluster, which is as the original was at a point.
// It only reads the original's archive. into must be unused.
func (r ArchiveRestore) RunUntil(ctx context.Context, fs vfs.FS, dir string, until archive.Point, into archive.Archive) (Branch, error) {
	tail, err := r.unlockForRestore(ctx)
	if err != nil {
		return Branch{}, err
	}
	past, err := r.Archive.PastAt(ctx, tail, until)
	if err != nil {
		return Branch{}, err
	}
	random := r.Archive.Random
	b := &branching{
		restoreAttempt: restoreAttempt{ArchiveRestore: r, ctx: ctx, replay: catalog.Replay{Ledger: ledger.New()}},
		past:           past, attachment: archive.Attachment{ID: random() | 1, Writer: random() | 1}, result: Branch{Position: past.Position}, chains: newLaterChains(),
		branch: catalog.Branch{Ledger: ledger.New(), Cluster: replication.ClusterID(random() | 1), Epoch: replication.NewEpoch(random())},
	}
	backup := r.Archive.ReadPiece(ctx, past.Table.Folder, past.Table.Pieces[0])
	defer backup.Close()
	err = raftlog.RestoreAndReplay(fs, dir, backup, func(draft raftlog.Draft) error { return b.run(draft, into) }, b.edit)
	return b.result, err
}

// A branching is one RunUntil.
type branching struct {
	restoreAttempt
	past       archive.Past
	branch     catalog.Branch
	attachment archive.Attachment
	result     Branch
	chains     laterChains
	refusals   refusals
	// laterEnd is the last segment that was searched for commands.
	laterEnd archive.Segment
	// lastRestore is the original's.
	lastRestore lastRestore
}

func (b *branching) run(draft raftlog.Draft, into archive.Archive) error {
	if err := draft.Rehearse(b.replay.Check); err != nil {
		return err
	}
	if err := b.take(draft, b.Archive.LogUntil(b.ctx, b.past.Table, b.past)); err != nil {
		return err
	}
	var state logstate.State
	var original lineage.Lineage
	err := draft.Rehearse(func(t table.Writer) (err error) {
		if state, err = logstate.Read(t); err == nil {
			original, err = lineage.Read(t)
			b.refusals.digest = logstate.ReadDigest(t, state.Head)
		}
		if err == nil {
			b.lastRestore, err = readLastRestore(t)
		}
		if err == nil {
			b.branch.Inherited, err = b.inheritance(t, nil)
		}
		return err
	})
	if err := cmp.Or(err, b.readLater(original)); err != nil {
		return err
	}
	fmt.Fprintf(b.Out, "Copying %.1f MiB of entries, and the log since, to the new archive.\n", float64(b.past.Index.Size())/(1<<20))
	archived, err := b.Archive.Branch(b.ctx, b.past, into.OfCatalog(uint64(b.branch.Cluster), state.Sealing.Secret), b.attachment)
	if err != nil {
		return err
	}
	b.branch.Archive = func(e *archive.Entry) error { return archived.Append(b.ctx, e) }
	if err := b.readLater(original); err != nil { // The copy may have taken hours.
		return err
	}
	if err := b.repeatLater(draft); err != nil {
		return err
	}
	if err := b.branch.Publish(draft); err != nil {
		return err
	}
	return archived.Finish(b.ctx)
}

// repeatLater gives the new index the later restrictions, and tells it where the later publishers are.
func (b *branching) repeatLater(draft raftlog.Draft) error {
	if err := b.branch.StartRules(draft); err != nil {
		return err
	}
	err := draft.Rehearse(func(t table.Writer) error {
		markRestrictions(b.result.Later, t)
		b.result.Chains = b.chains.unknownTo(t)
		return nil
	})
	if err != nil {
		return err
	}
	for _, command := range b.result.Later {
		if command.kept == nil {
			continue
		}
		if err := b.branch.Command(draft, wire.EncodeLogged(wire.Logged{Time: command.Time, Command: command.kept, Reason: command.Reason})); err != nil {
			return fmt.Errorf("repeat the operator command at position %d: %w", command.Position, err)
		}
	}
	for i, chain := range b.result.Chains {
		if chain.Refusal != nil {
			continue
		}
		err := b.branch.Announce(draft, wire.EncodeLogged(wire.Logged{Time: b.Archive.Now(), Command: &chain.Announce}))
		if b.result.Chains[i].Refusal = err; err != nil && !errors.Is(err, catalog.ErrRefused) {
			return err
		}
	}
	return nil
}

// readLater collects the commands that follow the point, or those that it has so far. It fails if there may be others.
func (b *branching) readLater(original lineage.Lineage) error {
	known, err := readKnownOrders(b.OrdersFile, original.Cluster)
	if err != nil {
		return err
	}
	tail, err := b.Archive.TailFor(b.ctx, b.past.Table)
	if err != nil {
		return err
	}
	after := max(b.past.Position, b.laterEnd.Through())
	previous := b.laterEnd
	if previous.Number == 0 {
		previous = b.tail
	}
	for s, err := range b.Archive.SoundSegments(b.ctx, max(b.past.Last.Number, b.laterEnd.Number), tail.Number) {
		if err == nil {
			s.Inherit(previous)
			previous, err = s, b.takeLater(s, after)
		} else if archive.IsDamage(err) {
			err = b.mayLackCommands(err.Error())
		}
		if err != nil {
			return err
		}
	}
	tail.Inherit(previous)
	original = original.With(b.branch.Notes)
	b.laterEnd, original.Head = tail, index.Position(tail.Through())
	switch left, lost := known.describeLeft(tail, original), known.checkNothingLost(tail, original, b.lastRestore); {
	case left != "":
		return b.mayLackCommands(left)
	case known.laterThan(original) != nil:
		return b.mayLackCommands(describeLater(known.laterThan(original), original))
	case lost != nil:
		return b.mayLackCommands(lost.Error())
	}
	return nil
}

func (b *branching) mayLackCommands(why string) error {
	if !b.AcceptRollback {
		return fmt.Errorf("%s. So a later takedown may be undone. Add --accept-rollback, and repeat any that is then not listed", why)
	}
	fmt.Fprintf(b.Out, "Some later operator commands may be missing, since %s.\n", why)
	return nil
}

func (b *branching) takeLater(s archive.Segment, after uint64) error {
	for i, e := range s.Entries {
		at := index.Position(s.After) + 1 + index.Position(i)
		if uint64(at) <= after {
			continue
		}
		record, err := b.branch.TakeLater(at, e.Data)
		if b.refusals.take(at, e) {
			record = nil
		}
		if step, _ := record.(logstate.Step); err == nil && step.By == auth.Admin {
			command := &LaterCommand{Position: at}
			command.Logged, err = wire.ReadLogged(step.Command)
			b.result.Later = append(b.result.Later, command)
			b.chains.take(command.Logged)
		} else if step.By == auth.Ingest {
			if logged, malformed := wire.ReadLogged(step.Command); malformed == nil { // or the original has refused it
				b.chains.take(logged)
			}
		}
		if err != nil {
			return fmt.Errorf("read position %d in %s: %w", at, s.Name(), err)
		}
	}
	return nil
}

func (b *branching) edit(t table.Writer) error {
	noPanels, err := panel.SeparateRow(t)
	err = cmp.Or(err, b.branch.Separate(t, b.AcceptRollback))
	t.Set(panel.Key, noPanels)
	archiving.Pause(t)
	ledger.NoteLostSteps(t)
	for _, chain := range b.result.Chains {
		if chain.Refusal != nil {
			ledger.LeaveOut(t, withoutRevoked(b.chains.leftOut(chain), b.result.Later))
		}
	}
	return cmp.Or(err, archiving.Attachment{Attachment: b.attachment}.Apply(t), logstate.LoadRow(t, logstate.MapKey, &b.result.Map, index.ReadMap))
}
