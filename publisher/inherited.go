package publisher

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// correctInherited gives contexts their metadata back, where an older copy of the folder has repeated its own while the
// index could not be asked. It must come before the announce, since the index keeps only a context's last metadata.
func (s *settling) correctInherited(ctx context.Context) error {
	if seen, err := s.index.reading(ctx, s.ID); err != nil && s.confirmed { // Other indexers need not answer this.
		return err
	} else if s.isOnlyBranch(seen) {
		return nil
	}
	t, err := s.readTail(ctx)
	if err != nil {
		return err
	}
	newest, chosen := map[string]*fetch.Advertisement{}, map[string]cid.Cid{}
	for _, ad := range t.ads {
		id := string(ad.ContextID)
		if target := targetOf(ad); target != nil {
			id = string(target)
		}
		if newest[id] = ad; ad.EnvelopeField(fetch.InheritedField) == nil {
			chosen[id] = ad.CID
		}
	}
	for id, ad := range newest {
		if ad.CID == chosen[id] {
			continue
		}
		if err := s.correct(ctx, t, []byte(id), ad, cmp.Or(chosen[id], s.mark)); err != nil && !errors.Is(err, ErrNotSupported) {
			return fmt.Errorf("checking the metadata of context %q: %w", id, err)
		}
	}
	return nil
}

// correct takes a context's newest advertisement, and the last that may have chosen its metadata, or cid.Undef.
func (s *settling) correct(ctx context.Context, t *tail, id []byte, newest *fetch.Advertisement, chosen cid.Cid) error {
	if status, err := s.index.status(ctx, newest.CID); err != nil || status.verdict() {
		return err
	}
	if chosen.Defined() { // which counts until the index has read it
		if status, err := s.index.status(ctx, chosen); err != nil || !status.verdict() {
			return err
		}
	}
	var temporaries [][]byte
	for _, ad := range slices.Backward(t.ads) {
		if bytes.Equal(targetOf(ad), id) {
			temporaries = append(temporaries, ad.ContextID)
		}
	}
	held, err := s.heldMetadata(ctx, s.index, append(temporaries, id)...)
	if err != nil || len(held) == 0 || bytes.Equal(held, newest.Metadata) {
		return err
	}
	errChanged := errors.New("another run has changed the context")
	_, err = s.Append(ctx, s.to, Change{ContextID: id, Metadata: held, Inherited: true, Prepare: func(*Change) error {
		last, _, err := s.last(ctx, id, true)
		if err == nil && (last == nil || last.CID != newest.CID) {
			return errChanged
		}
		return err
	}})
	if errors.Is(err, errChanged) {
		return nil
	}
	return err
}
