package archiving

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/archive/archiver"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// Config connects a Gate to the rest of its leader.
type Config struct {
	Env   loop.Env
	Self  loop.Addr
	Log   Log
	Nodes *session.Table
	// Fetched returns the newest position that some node has on its disk.
	Fetched func() index.Position
	// History returns how far back a restore must be able to go.
	History func() time.Duration
	// Wake has Limit called again soon.
	Wake func()
}

// A Gate is one leader's part. Its methods run on the loop.
type Gate struct {
	log    *logstate.Leader
	member *Member
	cfg    Config

	// access is that of each member that has reported.
	access map[loop.Addr]heardAccess
	// proposed is the newest record in the log, which is at proposedAt if this leader proposed it.
	proposed   Attachment
	proposedAt index.Position
	// chosen is the last attachment ID that this leader has made up. foundBy has the one whose log each follower has found.
	chosen  uint64
	foundBy map[loop.Addr]uint64

	// inherited is the most that earlier leaders can have archived. The archiver starts once it is applied, and can be compared.
	inherited index.Position
	run       *run
	// awaited is the newest position that a round or a command waits for. The members agree on an
	// announce only at their next tick, so it shares a segment with the advertisement that follows it.
	awaited index.Position
	// behind has, oldest first, when changes that the archive lacks were first seen.
	behind []sighting
	// failingSince is when the archiver last began to fail, or 0. warned is whether the log has said so.
	failingSince time.Duration
	warned       bool
}

// A run is the archiver for one Attachment.
type run struct {
	*archiver.Archiver
	of    Attachment
	told  archiver.Position
	stop  context.CancelFunc
	index *indexCopier
	// wroteAt is when it was first seen to have written an unconfirmed log, or 0.
	wroteAt time.Duration
	verifications
}

type sighting struct {
	head index.Position
	at   time.Duration
}

// NewGate returns the gate of a member that has just begun to lead.
func NewGate(log *logstate.Leader, member *Member, cfg Config) *Gate {
	g := &Gate{log: log, member: member, cfg: cfg, access: map[loop.Addr]heardAccess{}, foundBy: map[loop.Addr]uint64{}, proposed: member.Attachment, inherited: log.Committed}
	g.NoteMember(cfg.Self, member.Access(cfg.Env.Now()))
	return g
}

// Close stops the archiver.
func (g *Gate) Close() {
	if g.run != nil {
		g.run.stop()
		g.run = nil
	}
}

// NoteMember takes a member's word on its archive.
func (g *Gate) NoteMember(addr loop.Addr, access Access) {
	g.access[addr] = heardAccess{access, g.log.Now()}
}

// unlocated returns a member that is not known to have been started with an archive, or "".
func (g *Gate) unlocated() loop.Addr {
	for _, addr := range g.log.Members() {
		if g.access[addr].Access == NoLocation {
			return addr
		}
	}
	return ""
}

// awaitsFirstAttachment reports whether a new cluster is to have an archive. It then publishes nothing without.
func (g *Gate) awaitsFirstAttachment() bool {
	return g.member.Located() && g.proposed == Attachment{} && g.log.Published == 0
}

// Limit returns the newest change up to agreed that a round may name as its target.
func (g *Gate) Limit(agreed index.Position) index.Position {
	g.awaited = max(g.awaited, agreed)
	g.drive()
	if !g.member.Attached() && !g.proposed.Attached() && !g.awaitsFirstAttachment() {
		return agreed
	}
	archived := g.archived()
	if archived == 0 && g.member.Attached() {
		// The archiver has yet to reach the store. What a node holds was a target, so the last leader's round can still end.
		archived = g.cfg.Fetched()
	}
	return min(agreed, g.log.Checkpoints.NewestUpTo(archived))
}

// Awaits reports whether an attached archive lacks a record. It has the archiver write that at once.
func (g *Gate) Awaits(at index.Position) bool {
	g.awaited = max(g.awaited, at)
	g.drive()
	return g.member.Attached() && g.archived() < at
}

// archived returns the position up to which this leader knows that the catalog can be restored from the archive, or 0.
func (g *Gate) archived() index.Position {
	if g.run == nil || !g.run.of.Attached() || g.founding() {
		return 0
	}
	progress := g.run.Progress()
	if progress.Table.Manifest == nil { // The log alone restores nothing.
		return 0
	}
	return index.Position(progress.Tail.Through())
}

// drive keeps an archiver running for the committed attachment, and tells it of the log.
func (g *Gate) drive() {
	at := archiver.Position{
		Applied: uint64(g.log.Applied), Head: uint64(g.awaited), Published: uint64(g.log.Published), Replicated: uint64(g.log.Replicated()),
		Base: g.cfg.Log.First() - 1, Joined: g.cfg.Log.JoinedAt(), Unconfirmed: g.founding(),
	}
	want := g.member.Attachment
	if g.run != nil {
		if g.run.of.Unconfirmed = want.Unconfirmed; g.run.of != want { // That changes nothing for the archiver.
			g.Close()
		}
	}
	switch {
	case g.run == nil && want.ID != 0 && !want.Superseded() && g.member.Located() && g.log.Applied >= g.inherited:
		g.start(want, at)
	case g.run != nil && g.run.told != at:
		g.run.told = at
		g.run.Advance(at)
	}
}

func (g *Gate) start(of Attachment, at archiver.Position) {
	location := g.member.location
	ctx, stop := context.WithCancel(location.Context)
	opened := location.Archive.OfCatalog(uint64(g.log.Cluster), g.log.Sealing.Secret)
	g.run = &run{of: of, told: at, stop: stop, Archiver: archiver.Start(ctx, archiver.Config{
		Env: g.cfg.Env, Archive: opened, Credential: location.Credential, Retired: location.Retired, History: g.cfg.History,
		Attachment: of.Attachment, AttachedAfter: uint64(of.After), Written: of.ID != g.chosen, Detached: of.Detached, Overruled: of.Overruled,
		Source: source{g.cfg.Log}, Changed: g.cfg.Wake, Log: g.log.Log, AppendTime: g.member.appendTime,
	}, at)}
	g.run.index = &indexCopier{log: g.log, nodes: g.cfg.Nodes, network: g.cfg.Env, archiver: g.run.Archiver, archive: opened, attachment: of.Attachment, reported: map[string]bool{}}
}

// Tick attaches the archive the first time that every member has one, and logs what the archiver has found or begun.
func (g *Gate) Tick() {
	g.drive()
	trouble := g.progress().LogTrouble
	g.noteTrouble(trouble)
	g.noteLag()
	if c := g.copier(); c != nil {
		c.tick()
	}
	switch {
	case g.log.Cluster == 0 || g.proposedAt > g.log.Committed:
	case g.proposed == Attachment{} && g.unlocated() == "":
		_ = g.Attach() // The next tick tries again.
	case g.found() != g.proposed:
		if g.propose(g.found()) == nil {
			g.log.Log.Error(g.DescribeSuperseded(), "error", trouble)
		}
	case g.founding():
		_ = g.advanceFounding() // The next tick tries again.
	}
}

// copier returns nil unless this leader writes to an attached archive.
func (g *Gate) copier() *indexCopier {
	if g.run == nil || !g.run.of.Attached() {
		return nil
	}
	return g.run.index
}

func (g *Gate) progress() archiver.Progress {
	if g.run == nil {
		return archiver.Progress{}
	}
	return g.run.Progress()
}

func (g *Gate) noteTrouble(trouble error) {
	switch {
	case trouble == nil:
		if g.warned && g.run != nil {
			g.log.Log.Info("the archive works again")
		}
		g.failingSince, g.warned = 0, false
	case g.failingSince == 0:
		g.failingSince = g.log.Now()
	case g.failing() && !g.warned:
		g.warned = true
		g.log.Log.Error("cannot write the log to the archive, and will keep trying", "error", trouble)
	}
}

func (g *Gate) noteLag() {
	archived := max(g.archived(), g.log.Published)
	g.behind = slices.DeleteFunc(g.behind, func(s sighting) bool { return s.head <= archived })
	switch n := len(g.behind); {
	case !g.member.Attached() && !g.awaitsFirstAttachment():
		g.behind = nil
	case g.log.Head > archived && (n == 0 || g.log.Head > g.behind[n-1].head):
		g.behind = append(g.behind, sighting{g.log.Head, g.log.Now()})
	}
}

// Lag returns how long the oldest change that the archive lacks has waited for it.
func (g *Gate) Lag() time.Duration {
	if len(g.behind) == 0 {
		return 0
	}
	return g.log.Now() - g.behind[0].at
}

// ChangedAt returns the position of the last record that this leader proposed. No command may be given until that is committed.
func (g *Gate) ChangedAt() index.Position { return g.proposedAt }

func (g *Gate) propose(next Attachment) error {
	at, ok := g.log.Propose(next.append(logstate.Header(logstate.KindAttachment)))
	if !ok {
		return logstate.ErrNotProposed
	}
	g.proposed, g.proposedAt = next, at
	return nil
}

// Attach makes publishing wait for the archive, unless it does so already.
func (g *Gate) Attach() error {
	if g.proposed.Superseded() {
		return errors.New(g.DescribeSuperseded())
	}
	if g.proposed.Attached() {
		return nil
	}
	if addr := g.unlocated(); addr != "" {
		return fmt.Errorf("catalog member %s is down, or was started without --archive", addr)
	}
	next := Attachment{Attachment: g.proposed.Attachment, After: g.log.Committed, Unconfirmed: true}
	if next.ID = g.chooseID(); next.Writer == 0 {
		next.Writer = g.log.Random() | 1
	}
	g.log.Log.Info("attaching the archive", "url", g.member.location.URL)
	return g.propose(next)
}

// Detach lets publishing go on without the archive, unless it has been detached already.
// If the archive has shown that the catalog is out of date, this is the operator's word to go on anyway.
func (g *Gate) Detach() error {
	switch {
	case g.proposed.Detached && !g.proposed.Superseded():
		return nil
	case g.proposed.ID == 0 && !g.member.Located():
		return errors.New("this cluster has no archive")
	}
	g.log.Log.Warn("detaching the archive")
	return g.propose(Attachment{Attachment: g.proposed.Attachment, After: g.log.Committed, Detached: true, Overruled: g.proposed.Superseded()})
}
