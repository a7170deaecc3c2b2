package catalog

import (
	"time"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/seal"
)

// This file gives a stage the things that commands are about.

var firstAd, secondAd = cid.MustParse("bafkqaalb"), cid.MustParse("bafkqaalc")

func (s *stage) mustCommit(c *stagedClient, command wire.Command, runs ...index.Run) {
	s.Helper()
	step := control.Step{Command: wire.EncodeLogged(wire.Logged{Command: command}), Runs: runs}
	if receipt, err := outcomeOf(s, func(done func(control.Receipt, error)) { c.Commit(step, done) }); err != nil || len(receipt.Reply) > 0 {
		s.Fatalf("%T: %q, %v", command, receipt.Reply, err)
	}
}

// ingest applies somePeer's first advertisement, and leaves its chain with some progress.
func (s *stage) ingest(progress wire.Progress) {
	_, l := s.leader()
	worker := s.startClient("worker", auth.Ingest, s.members...)
	ad := wire.Ad{CID: firstAd, Provider: somePeer, Signer: somePeer, ContextID: []byte("c"), Metadata: []byte("m"), Entries: firstAd}
	s.mustCommit(worker, &wire.Announce{Publisher: somePeer, Ad: firstAd, Open: true})
	s.mustCommit(worker, &wire.Advance{
		Publisher: somePeer, To: wire.Token{Step: 1}, Open: true, Sealing: wire.Fingerprint(seal.New(l.state.Sealing.Format, l.state.Sealing.Secret)),
		Ops: []wire.Op{{Ad: ad, Run: 1, Hashes: 1}}, Progress: progress,
	}, index.Run{Data: make([]byte, index.KeySize)})
}

func (s *stage) storeProvider() { s.ingest(wire.Progress{}) }

func (s *stage) blockChain() {
	s.ingest(wire.Progress{Blocked: secondAd, Waiting: "in doubt", Doubt: wire.MayPrecedeSkip})
}

// holdProvider opens a restored index by force, before somePeer's chain has caught up.
func (s *stage) holdProvider() {
	s.storeProvider()
	backup, err := s.backUp(s.startClient("backup", auth.Admin, s.members...))
	if err != nil {
		s.Fatal(err)
	}
	s.reindex(backup, nil)
	s.finish(s.runCommand("force", &operator.Command{Verb: operator.Skip}, atOnce), false)
	s.finish(s.runCommand("open", operator.Command{Verb: operator.OpenIndex, Accept: true}, atOnce), false)
}

func (s *stage) loseWorker() {
	worker := s.startClient("worker", auth.Ingest, s.members...)
	worker.Join(control.Joining{Worker: control.Worker{Name: "w"}}, func(control.Roster, error) {})
	_, l := s.leader()
	s.within(10*time.Second, "the worker is down", func() bool { return len(l.status().WorkersDown) > 0 })
}

func (s *stage) loseFront() {
	_, l := s.leader()
	l.onFrontReport("f", replication.FrontReport{Report: replication.Report{Node: index.Node{Name: "f"}, Serial: 1}, State: replication.FrontServing})
	s.within(10*time.Second, "the front is down", func() bool { return len(l.status().FrontsDown) > 0 })
}

func (s *stage) loseExporter() {
	_, l := s.leader()
	l.onFrontReport("x", replication.FrontReport{Report: replication.Report{Node: index.Node{Name: "x"}, Serial: 1}, State: replication.FrontExporting})
	s.within(10*time.Second, "the exporter is down", func() bool { return len(l.status().ExportersDown) > 0 })
}

func (s *stage) loseSpare() {
	spare := s.startNode("s")
	s.w.Run(time.Second)
	spare.Freeze()
	_, l := s.leader()
	s.within(10*time.Second, "the spare is down", func() bool { return len(l.status().SparesDown) > 0 })
}

// attachArchive restarts the members with one, which they attach by themselves.
func (s *stage) attachArchive() {
	url := "file://" + s.TempDir()
	store, err := objects.Open(s.Context(), url)
	if err != nil {
		s.Fatal(err)
	}
	s.archive = archiving.Location{URL: url, Archive: archive.New(store), Credential: &archive.Key{1}, History: archiving.DefaultHistory, Context: s.Context()}
	s.archive.Archive.Random = s.w.Rand.Uint64
	for _, m := range s.members {
		m.Crash(false)
		m.Start()
	}
	_, l := s.leader()
	s.within(10*time.Second, "the archive is written", func() bool { return l.archiveState.Attached() && !l.archive.Awaits(l.state.Committed) })
}

func (s *stage) detachArchive() {
	s.attachArchive()
	s.finish(s.runCommand("detach", operator.Command{Verb: operator.DetachArchive}, atOnce), false)
}
