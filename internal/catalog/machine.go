package catalog

import (
	"cmp"
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/former"
	"github.com/hushdex/hushdex/internal/catalog/fronts"
	"github.com/hushdex/hushdex/internal/catalog/lease"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/panel"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/rollback"
	"github.com/hushdex/hushdex/internal/catalog/settings"
	"github.com/hushdex/hushdex/internal/catalog/spares"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/catalog/workers"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// machine is the catalog as the replicated log drives it.
type machine struct{ *Catalog }

func decodeRecord(data []byte) (any, error) {
	return logstate.Decode(data, lease.Readers, panel.Readers, rollback.Readers, former.Readers, spares.Readers, fronts.Readers, workers.Readers, lineage.Readers, archiving.Readers)
}

func (m machine) Load(t table.Reader, applied uint64) {
	if err := cmp.Or(
		m.state.Load(t, index.Position(applied)), m.checkRules(), m.spareState.Load(t),
		m.panelState.Load(t, m.env.Now()), m.findings.Load(t), m.frontState.Load(t), m.workerState.Load(t), m.commandState.Load(t), m.archiveState.Load(t), m.receipts.Load(t),
		logstate.LoadRow(t, resumedHeadKey, &m.resumedHead, codec.Uint[index.Position]), m.cfg.Ledger.Check(t),
	); err != nil {
		m.env.Halt(err)
		return
	}
	m.leaseState.Load(t)
	m.feeder.Reset()
	m.settings = m.cfg.Ledger.Settings(t)
	m.resuming = logstate.AwaitsResumption(t)
	m.lostSteps.Store(m.cfg.Ledger.LostSteps(t))
}

// checkRules returns an error if the log has started rules that this program cannot follow.
func (m machine) checkRules() error {
	if m.state.Rules > m.rules.Version {
		return fmt.Errorf("the catalog follows version %d of the rules, and this program knows them up to %d: run the release that the other members run",
			m.state.Rules, m.rules.Version)
	}
	return nil
}

func (m machine) Commit(e raftlog.Entry) {
	record, err := decodeRecord(e.Data)
	if err != nil {
		m.env.Halt(err)
		return
	}
	m.state.Commit(index.Position(e.Index), record)
	m.leaseState.Commit(record)
	m.panelState.Commit(record, m.env.Now())
	m.findings.Commit(record)
	m.spareState.Commit(record)
	m.frontState.Commit(record)
	m.workerState.Commit(record)
	if note := noteIn(e.Data, record); note == nil {
		m.commandState.Commit(record)
	} else if m.commandState.Commit(*note); m.lead != nil {
		m.lead.commands.OnNote()
	}
	m.archiveState.Commit(record)
	if _, resumed := record.(logstate.Resumption); resumed {
		m.resuming = false
	}
	if err := m.checkRules(); err != nil {
		m.env.Halt(err)
		return
	}
	if m.lead != nil {
		m.lead.onCommit(record)
	}
}

func (m machine) Apply(e raftlog.Entry, t table.Writer) (done func()) {
	at := index.Position(e.Index)
	result, err := applyEntry(m.cfg.Ledger, e, t)
	if err != nil {
		return func() { m.env.Halt(err) }
	}
	lossLogged := m.lostSteps.Load() && !m.cfg.Ledger.LostSteps(t)
	var changed settings.Values
	if result.byOperator {
		changed = m.cfg.Ledger.Settings(t)
	}
	return func() {
		if result.byOperator {
			m.settings = changed
		}
		if lossLogged {
			m.lostSteps.Store(false)
		}
		if result.receipts != nil {
			m.receipts = *result.receipts
		}
		if !result.counts {
			m.reached(at)
			return
		}
		if result.state.Head == at {
			m.onCheckpoint(result.checkpoint, result.change.Empty())
		}
		m.feeder.Add(result.change, result.state.Published)
		m.member.Retain(uint64(result.state.Oldest) + 1)
		if m.lead != nil {
			m.lead.steps.Applied(at, result.reply, result.change.InlineBytes())
			if m.lead.steps.Backlogged() {
				m.env.Post(m.lead.steps.Admit)
			}
		}
		m.reached(at)
	}
}

// reads implements raftlog.Config.Reads.
func (m machine) reads(t table.Reader, e raftlog.Entry) [][]byte {
	record, _ := decodeRecord(e.Data) // Commit stops the process if it cannot be read.
	if step, is := record.(logstate.Step); is {
		return m.cfg.Ledger.Reads(t, step.Command)
	}
	return nil
}

func (m machine) Lead(leading bool) {
	if m.lead != nil {
		m.lead.resign()
		m.lead = nil
	}
	if leading {
		m.lead = newLeader(m.Catalog)
	}
}

func (machine) Founding(t table.Reader) uint64 {
	if id, resumed := logstate.ReadResumption(t); resumed {
		return id
	}
	s, _ := logstate.Read(t) // Load stops the process if it cannot be read.
	return uint64(s.Cluster)
}

func (machine) Founds(e raftlog.Entry) uint64 {
	record, _ := decodeRecord(e.Data) // Commit stops the process if it cannot be read.
	switch record := record.(type) {
	case logstate.Founding:
		return uint64(record.Cluster)
	case logstate.Resumption:
		return uint64(record)
	}
	return 0
}
