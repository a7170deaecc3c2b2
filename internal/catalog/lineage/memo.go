package lineage

import (
	"slices"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

// A memo is what a worker keeps for the catalog, so that it outlasts a restore. Each list has at most one item for an index.
type memo struct {
	notes  []Note
	panels []keptPanel
}

type keptPanel struct {
	origin replication.ClusterID
	replication.LatestPanel
}

// Panels takes the panel that a worker keeps for this index, and returns the one that it should. Either may be zero.
type Panels func(kept replication.LatestPanel) replication.LatestPanel

func (m memo) encode() []byte {
	dst := codec.AppendList(nil, m.notes, Note.append)
	for _, p := range m.panels {
		dst = codec.AppendProto(codec.AppendUint(dst, p.origin), p.Proto())
	}
	return dst
}

// decodeMemo takes a damaged one for empty.
func decodeMemo(data []byte) memo {
	r := codec.NewReader(data)
	m := memo{notes: codec.List(r, readNote)}
	for r.Len() > 0 && len(m.panels) < memoNotes {
		m.panels = append(m.panels, keptPanel{codec.Uint[replication.ClusterID](r), replication.LatestPanelOf(codec.Proto(r, new(panelpb.LatestPanel)))})
	}
	if r.Close() != nil {
		return memo{}
	}
	return m
}

// ReviewMemo returns what a worker should keep, given what it does.
// A note that the log lacks is kept, at least until answering reports that the nodes agree with the log.
func (o *Orders) ReviewMemo(kept []byte, answering func() bool) []byte {
	m := decodeMemo(kept)
	return memo{o.reviewNotes(m.notes, answering), o.reviewPanels(m.panels)}.encode()
}

func (o *Orders) reviewPanels(panels []keptPanel) []keptPanel {
	own := keptPanel{origin: o.Lineage().Origin}
	if i := slices.IndexFunc(panels, func(p keptPanel) bool { return p.origin == own.origin }); i >= 0 {
		own = panels[i]
		panels = slices.Delete(panels, i, i+1)
	}
	if own.LatestPanel = o.panels(own.LatestPanel); own.ID != 0 {
		panels = slices.Insert(panels, 0, own)
	}
	return panels[:min(len(panels), memoNotes)]
}
