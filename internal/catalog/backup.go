package catalog

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/feed"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// onBackup serves a page of a backup. The first one fixes the state, which has all that was committed before the request.
func (l *leader) onBackup(from caller, body []byte) {
	q, err := control.DecodePageRequest(body)
	if err != nil {
		l.refuse(from, control.Malformed)
		return
	}
	serve := func() {
		query := raftlog.PageQuery{ID: q.ID, First: q.First, Size: q.Size, Hold: control.PagesHold, Rewriter: l.withUnreplicatedEntries}
		l.member.ReadBackup(query, func(p raftlog.Page, err error) {
			if err != nil {
				l.refuse(from, err.Error())
				return
			}
			l.reply(from, control.Done, q.EncodeReply(control.Page{State: control.TableState{Epoch: uint64(l.log.Epoch), Applied: p.Applied}, Next: p.Next, Pairs: p.Pairs}))
		})
	}
	switch {
	case q.First != nil:
		serve()
	case !l.rollback.Verified() && slices.ContainsFunc(l.nodes.All(), func(s *session.Session) bool { return s.Contradicted }):
		l.refuse(from, "the nodes hold what this catalog lacks, so its state is not worth saving: `hushdex status` says more")
	default:
		l.upkeep.NoteBackup()
		// If the lead is not confirmed, the client sends the request again, to whoever leads by then.
		l.confirm(func() {
			if l.upkeep.LastAt() > l.state.Committed {
				l.onceApplied(from, l.upkeep.LastAt(), serve)
			} else {
				l.whenApplied(serve)
			}
		})
	}
}

// withUnreplicatedEntries puts a step's entries into its outcome, if it is unpublished or kept for a degraded group.
// A backup has no log, and no node is sure to have them. It runs off the loop.
func (c *Catalog) withUnreplicatedEntries(t table.Reader) raftlog.Rewrite {
	s, stateErr := logstate.Read(t)
	degraded, degradedErr := logstate.ReadDegraded(t)
	first, end := logstate.OutcomeKey(degraded.Replicated(s.Published)+1), logstate.OutcomeKey(s.Head+1)
	return func(key, row []byte) ([]byte, error) {
		if bytes.Compare(key, first) < 0 || bytes.Compare(key, end) >= 0 {
			return row, cmp.Or(stateErr, degradedErr)
		}
		change, err := feed.LoadChange(c.member, logstate.OutcomePosition(key), row)
		if errors.Is(err, raftlog.ErrTrimmed) {
			return row, nil // The nodes have moved on, so this backup takes a reindex in any case.
		}
		return logstate.Outcome{Change: change}.Encode(), err
	}
}
