package lineage

import (
	"bytes"
	"slices"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

type keptPanel struct {
	origin replication.ClusterID
	replication.LatestPanel
}

// Panels takes the panel that a worker keeps for this index, and returns the one that it should. Either may be zero.
type Panels func(kept replication.LatestPanel) replication.LatestPanel

func (p keptPanel) append(dst []byte) []byte {
	return codec.AppendProto(codec.AppendUint(dst, p.origin), p.Proto())
}

func readKeptPanel(r *codec.Reader) keptPanel {
	return keptPanel{codec.Uint[replication.ClusterID](r), replication.LatestPanelOf(codec.Proto(r, new(panelpb.LatestPanel)))}
}

// decodeKept reads one list of a memo, which has at most one item for an index. It takes a damaged one for empty.
func decodeKept[T any](data []byte, read func(*codec.Reader) T) []T {
	r := codec.NewReader(data)
	if list := codec.List(r, read); r.Close() == nil {
		return list
	}
	return nil
}

// ReviewMemo returns what a worker should keep, given what it does.
// A note that the log lacks is kept, at least until answering reports that the nodes agree with the log.
func (o *Commands) ReviewMemo(kept control.Memo, answering func() bool) control.Memo {
	heard := decodeKept(kept.Acceptances, readAcceptance)
	accepted := o.state.accepted && !slices.Contains(heard, o.state.acceptance)
	next := control.Memo{
		Commands:    codec.AppendList(nil, o.reviewNotes(decodeKept(kept.Commands, readNote), accepted, answering), Note.append),
		Panels:      codec.AppendList(nil, o.reviewPanels(decodeKept(kept.Panels, readKeptPanel)), keptPanel.append),
		Acceptances: kept.Acceptances,
		Maps:        kept.Maps,
	}
	if accepted && !o.state.awaitsID() && bytes.Equal(next.Commands, kept.Commands) {
		next.Acceptances = codec.AppendList(nil, slices.Insert(heard[:min(len(heard), memoNotes)], 0, o.state.acceptance), acceptance.append)
	}
	return next
}

func (o *Commands) reviewPanels(panels []keptPanel) []keptPanel {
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

// OriginsIn returns the origins of the indexes that a memo has notes of.
func OriginsIn(memo control.Memo) (origins []uint64) {
	for _, n := range decodeKept(memo.Commands, readNote) {
		origins = append(origins, uint64(n.Origin))
	}
	return origins
}
