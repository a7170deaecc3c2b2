package worker

import (
	"encoding/hex"
	"net/http"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// A ContextPage is the answer to /providers/{id}/contexts.
type ContextPage struct {
	Contexts []ContextStatus
	// Next is the from parameter of the next page, if there may be one.
	Next string `json:",omitempty"`
	// Lag counts the provider's advertisements that lookups do not show yet. The list may show some of them.
	Lag uint64
	// Inactive providers are left out of lookups.
	Inactive bool
}

// A ContextStatus is one context that has entries.
type ContextStatus struct {
	ContextID, Metadata []byte
	Hashes              uint64
	Recounting          bool `json:",omitempty"`
}

func (w *Worker) getContexts(r *http.Request) (any, error) {
	id, err := pathPeer(r)
	if err != nil {
		return nil, err
	}
	from, err := hex.DecodeString(r.URL.Query().Get("from"))
	if err != nil || len(from) > wire.MaxNameSize {
		return nil, fail(http.StatusBadRequest, "from must be a context ID in hex")
	}
	contexts, err := w.ledger.Contexts(r.Context(), id, from)
	if err != nil {
		return nil, err
	}
	// Asked second, so that a lag of 0 means that lookups show all that the list does.
	p, err := w.ledger.Provider(r.Context(), id)
	page := ContextPage{Lag: p.Lag, Inactive: p.Hidden}
	page.Contexts = describeAll(contexts, func(c wire.ContextStatus) ContextStatus {
		return ContextStatus{c.ID, c.Metadata, c.Hashes, c.Recounting}
	})
	if len(contexts) == wire.ContextsPerPage {
		page.Next = hex.EncodeToString(contexts[len(contexts)-1].ID) + "00"
	}
	return page, err
}
