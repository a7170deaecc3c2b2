package admin

import (
	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// refusals tells without a replay which steps of an archived log the ledger refused. The digest of the outcomes shows that.
type refusals struct {
	// digest is that after the last change, or 0 if it is not known. The next step then counts as accepted.
	digest replication.Digest
}

// take is given each entry in order, and reports whether it is a refused step.
func (r *refusals) take(at index.Position, e *archive.Entry) bool {
	if e.Change == nil {
		return false
	}
	ifRefused := logstate.NextDigest(r.digest, control.Outcome{Reply: []byte("any refusal"), Change: index.Change{Position: at}})
	r.digest = replication.Digest(e.Change.Digest)
	return r.digest == ifRefused
}
