package exporter

import (
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A readerList is who may read the index, as the leader gave it to a request that was sent at some time.
type readerList struct {
	*index.Readers
	askedAt time.Time
}

// letIn returns nil if a request may have the export, and whether it took a key. The exporter
// follows no shard map, so it trusts the list only for a lease, which a command that revokes a key waits out.
func (r *reporter) letIn(request *http.Request) (private bool, _ error) {
	list := r.readers.Load()
	if list == nil || list.Readers == nil || time.Since(list.askedAt) > replication.Lease {
		return true, errBehind
	}
	if err := access.Check(list.Readers, request.Header.Get("Authorization")); err != nil {
		return true, refusal{http.StatusUnauthorized, err.Error()}
	}
	return list.KeysOnly, nil
}
