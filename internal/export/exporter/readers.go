package exporter

import (
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A readerList is who may read the index, as the leader gave it to a request that was sent at some time.
type readerList struct {
	*index.Readers
	askedAt time.Time
}

// letIn returns nil if a request may have the export. The exporter follows
// no shard map, so it trusts the list only for a lease, which a command that revokes a key waits out.
func (r *reporter) letIn(request *http.Request) error {
	if list := r.readers.Load(); list == nil || list.Readers == nil || time.Since(list.askedAt) > replication.Lease {
		return errBehind
	}
	if _, err := r.accounts.Identify(request.Header.Get("Authorization")); err != nil {
		return refusal{http.StatusUnauthorized, err.Error()}
	}
	return nil
}

// Public reports whether readers needed no key when the exporter last heard.
func (e *Exporter) Public() bool {
	list := e.reporter.readers.Load()
	return list != nil && list.Readers != nil && !list.KeysOnly
}
