package archive

import (
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"

	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/index"
)

// This file is how a copy of the index is made: nodes write pieces, and the catalog's leader accepts them.

// acceptedFolder has an object for each piece that counts, so that a new leader can go on with the copy.
const acceptedFolder = "accepted/"

// A Page is a request for a page of a node's records or entries, and the reply.
type Page = archivepb.Pages_Page

// CheckLog returns an error unless the store has the log that a copy will need. A node that was given another place must write nothing there.
func (a Archive) CheckLog(ctx context.Context, folder Folder) error {
	_, err := a.Segment(ctx, folder.FirstSegment())
	if IsDamage(err) || errors.Is(err, objects.ErrUnmarked) {
		return fmt.Errorf("%w, so its --archive may not be the catalog's", err)
	}
	return err
}

// WritePages stores one part of a piece, and reads it back.
func (a Archive) WritePages(ctx context.Context, folder Folder, piece *Piece, part uint64, pages []*Page) error {
	name := partName(folder, piece, part)
	err := a.putMessage(ctx, name, &archivepb.Pages{Pages: pages})
	if err == nil {
		_, err = a.get(ctx, name)
	}
	return err
}

// ReadPages returns what WritePages stored.
func (a Archive) ReadPages(ctx context.Context, folder Folder, piece *Piece, part uint64) ([]*Page, error) {
	o, err := a.get(ctx, partName(folder, piece, part))
	if err != nil {
		return nil, err
	}
	var pages []*Page
	sound := true
	sound = visitBytes(o.inCopy(), func(_ protowire.Number, encoded []byte) {
		page := new(Page)
		pages = append(pages, page)
		sound = visitBytes(encoded, func(field protowire.Number, value []byte) {
			if field == 1 {
				page.Request = value
			} else {
				page.Reply = value
			}
		}) && sound
	}) && sound
	if !sound {
		return nil, damage(o.name, "is malformed")
	}
	return pages, nil
}

// visitBytes reads a message that has only fields of bytes, and reports whether it is one. proto.Unmarshal would copy them.
func visitBytes(message []byte, visit func(field protowire.Number, value []byte)) bool {
	for len(message) > 0 {
		field, kind, tagSize := protowire.ConsumeTag(message)
		if tagSize < 0 || kind != protowire.BytesType {
			return false
		}
		value, size := protowire.ConsumeBytes(message[tagSize:])
		if size < 0 {
			return false
		}
		visit(field, value)
		message = message[tagSize+size:]
	}
	return true
}

// Accept makes a piece that a node has written count toward its copy.
func (a Archive) Accept(ctx context.Context, folder Folder, piece *Piece) error {
	last := partName(folder, piece, piece.Parts-1)
	if exists, err := a.exists(ctx, last); err != nil {
		return err
	} else if !exists {
		return damage(last, missing)
	}
	return a.putMessage(ctx, string(folder)+acceptedFolder+pieceName(piece), piece)
}

// Accepted returns the pieces of a copy so far: the records, and then entries by slot. Of any that two leaders accepted for one slot, it has one.
func (a Archive) Accepted(ctx context.Context, folder Folder) (pieces []*Piece, _ error) {
	names, err := a.list(ctx, string(folder)+acceptedFolder)
	if err != nil {
		return nil, err
	}
	names = slices.DeleteFunc(names, func(name string) bool { return strings.Contains(name[len(folder):], ".") }) // a folder's drafts
	var covered index.Spans
	for o, err := range a.getAll(ctx, uint64(len(names)), func(i uint64) string { return names[i] }) {
		piece := new(Piece)
		if err == nil {
			err = o.unmarshal(o.inCopy(), piece)
		}
		switch slots := (index.Spans{SlotsOf(piece)}); {
		case err != nil:
			return nil, err
		case len(pieces) == 0:
			if piece.Kind == archivepb.Piece_KIND_RECORDS {
				pieces = append(pieces, piece)
			}
		// A node follows the log from where the records were read, so older entries would leave a gap.
		case piece.Kind == archivepb.Piece_KIND_ENTRIES && len(slots.Within(covered)) == 0 && piece.FirstRead >= pieces[0].NeedsThrough:
			pieces, covered = append(pieces, piece), covered.With(slots...)
		}
	}
	return pieces, nil
}
