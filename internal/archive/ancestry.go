package archive

import (
	"encoding/binary"
	"slices"
)

// An Attachment is one unbroken time during which a catalog is archived. The catalog keeps it in its log.
type Attachment struct {
	// ID is random, and new each time that the archive is attached.
	ID uint64
	// Writer is random too. It outlasts a detachment, and is new after a restore.
	Writer    uint64
	Ancestors Ancestors
}

// Ancestors lists the writers that a restored catalog descends from, oldest first, in the encoding of archivepb.Segment.
// It is a string, so that attachments can be compared. Releases up to 949f21bb recorded none.
type Ancestors string

const ancestorSize = 16

// takenOver returns the position at which each ancestor's log was taken over, by its writer's ID.
func (a Ancestors) takenOver() map[uint64]uint64 {
	positions := map[uint64]uint64{}
	for pair := range slices.Chunk([]byte(a[:len(a)-len(a)%ancestorSize]), ancestorSize) {
		positions[binary.BigEndian.Uint64(pair)] = binary.BigEndian.Uint64(pair[8:])
	}
	return positions
}

// WrittenBy returns the attachment that the segment belongs to.
func (s Segment) WrittenBy() Attachment {
	return Attachment{ID: s.GetAttachment(), Writer: s.GetWriter(), Ancestors: Ancestors(s.GetAncestors())}
}

// Successor returns the attachment of a catalog that is restored up to this segment, and takes the archive over as writer.
func (s Segment) Successor(writer uint64) Attachment {
	parent := binary.BigEndian.AppendUint64(binary.BigEndian.AppendUint64(nil, s.GetWriter()), s.Through())
	return Attachment{ID: s.GetAttachment(), Writer: writer, Ancestors: Ancestors(slices.Concat(s.GetAncestors(), parent))}
}

// Inherit fills in the ancestors that an earlier release left out, from the segment before, which may be zero.
func (s Segment) Inherit(previous Segment) {
	switch {
	case len(s.Ancestors) > 0 || previous.Number == 0:
	case s.Writer == previous.Writer:
		s.Ancestors = previous.Ancestors
	default:
		s.Ancestors = []byte(previous.Successor(s.Writer).Ancestors)
	}
}

// ThroughOf returns how much of a writer's log is in the one that ends at this segment. The writer is the segment's or an ancestor.
func (s Segment) ThroughOf(writer uint64) uint64 {
	if writer == s.GetWriter() {
		return s.Through()
	}
	return s.WrittenBy().Ancestors.takenOver()[writer]
}

// A Relation is what one writer of a cluster is to another.
type Relation int

// The relations.
const (
	// Unknown is for writers with no recorded ancestor in common.
	Unknown Relation = iota
	Same
	Ancestor
	Descendant
	// Rival is for two restores from a common ancestor, neither of which saw the other's takeover.
	Rival
)

// RelationTo returns what a's writer is to other's.
func (a Attachment) RelationTo(other Attachment) Relation {
	own, others := a.Ancestors.takenOver(), other.Ancestors.takenOver()
	if a.Writer == other.Writer {
		return Same
	}
	if _, found := others[a.Writer]; found {
		return Ancestor
	}
	if _, found := own[other.Writer]; found {
		return Descendant
	}
	for writer := range own {
		if _, found := others[writer]; found {
			return Rival
		}
	}
	return Unknown
}
