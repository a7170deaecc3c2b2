package catalog

import (
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// This file is the leader's part in readers' keys. The keys themselves are in the shard map.

// reportedUse returns the newest report of each server that is up.
func (l *leader) reportedUse() (reports []*replication.Use) {
	for _, s := range l.followers() {
		if s.Use != nil && l.nodes.Up(s) {
			reports = append(reports, s.Use)
		}
	}
	return reports
}

// tellOfReaders completes a reply. An exporter follows no shard map, so it is sent the list.
func (l *leader) tellOfReaders(s *session.Session, notice *replication.Notice, published *index.Map) {
	if notice.Use = l.use.Reply(l.env.Now(), published.Readers, l.reportedUse); s.WantsReaders {
		notice.Readers = &published.Readers
	}
}

func (l *leader) readersStatus() control.ReadersStatus {
	readers := l.state.RestoredReaders
	if l.state.Shards != nil {
		readers = l.state.Shards.Readers
	}
	return l.use.Status(readers, l.reportedUse())
}
