package rollback

import (
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// A log that was rolled back may lack a shard map which replaced the very nodes that agree with it. Only processes outside its own map
// can show that: the nodes that took their places, and the workers, which note the latest published map. Here those are called outsiders.

// keptMapNotes bounds a worker's notes, which are one for a cluster. A cluster that is founded by mistake must not displace the real one's.
const keptMapNotes = 8

// A mapNote says where a cluster's log has a published shard map.
type mapNote struct {
	cluster replication.ClusterID
	mark    replication.Mark
}

func (n mapNote) append(dst []byte) []byte { return n.mark.Append(codec.AppendUint(dst, n.cluster)) }

func readMapNote(r *codec.Reader) mapNote {
	return mapNote{codec.Uint[replication.ClusterID](r), replication.ReadMark(r)}
}

// NoteWorker takes the notes that a worker has stored, and returns those that it should. They change only if the log is trusted.
func (d *Detector) NoteWorker(name string, stored []byte, trusted func() bool) []byte {
	r, who := codec.NewReader(stored), fmt.Sprintf("worker %q", name)
	notes := codec.List(r, readMapNote)
	if r.Close() != nil {
		notes = nil
	}
	own := func(n mapNote) bool { return n.cluster == d.log.Cluster }
	if i := slices.IndexFunc(notes, own); i >= 0 && d.log.Contradicts(d.log.Cluster, notes[i].mark) && !d.overruled[who] {
		d.outsiders[who] = d.log.Now()
		return stored
	}
	delete(d.outsiders, who)
	if !trusted() || d.log.MapAt > d.log.Published {
		return stored
	}
	notes = slices.Insert(slices.DeleteFunc(notes, own), 0, mapNote{d.log.Cluster, d.log.Mark(d.log.MapAt)})
	return codec.AppendList(nil, notes[:min(len(notes), keptMapNotes)], mapNote.append)
}

// noteOutsider takes a node's report. Its map is a later one if that gives it shards, even once this log has made as many maps.
func (d *Detector) noteOutsider(s *session.Session) {
	name := s.Node.Name
	if !s.Contradicted {
		delete(d.replaced, name)
	}
	later := s.Contradicted && s.Cluster == d.log.Cluster && !d.nodes.Diverged(s) && !d.log.InMap(name) &&
		(s.MapVersion > d.log.MapVersion || len(s.Whole) > 0) && !d.replaced[name]
	if !later && len(d.outsiders) == 0 {
		return
	}
	if who := fmt.Sprintf("node %q", name); later {
		d.outsiders[who] = s.HeardAt + session.SilentAfter
	} else if !s.Contradicted {
		delete(d.outsiders, who)
	}
}

// Overrule takes the operator's word against the outsiders so far, but only if that lets nodes answer. A node that still runs would dispute again.
func (d *Detector) Overrule() {
	runs := func(until time.Duration) bool { return d.log.Now() < until }
	if !d.verified || len(d.disputers) > 0 || slices.ContainsFunc(slices.Collect(maps.Values(d.outsiders)), runs) {
		return
	}
	for who := range d.outsiders {
		d.overruled[who] = true
	}
	clear(d.outsiders)
}

// replacementsHeard reports whether any lost replacement of nodes would have shown. A replacement copies from a node of the group,
// whose data then contradicts the log. So none has happened in a group whose nodes all agree by their own data.
// A worker can only speak against the log: it may have been down at the time, or rolled back with the members.
func (d *Detector) replacementsHeard(m *index.Map) bool {
	unheard := func(n index.Node) bool {
		s := d.nodes.Latest(n.Name)
		return s == nil || s.Contradicted || d.emptied[storeOf(s)]
	}
	inWholeGroup := func(node string) bool { return !slices.ContainsFunc(m.Group(m.GroupOf(node)).Nodes, unheard) }
	return enoughToVerify(m, inWholeGroup) || d.others.ArchiveAgrees()
}

func (d *Detector) describeOutsider() string {
	return slices.Min(slices.Collect(maps.Keys(d.outsiders))) + " knows of a shard map that the catalog lacks, so no node answers. " +
		"If members were rolled back or restored, acknowledged changes may be lost: " + recoveryAdvice + ". " +
		"Only to go on without those changes, stop any such node, and run `hushdex catalog trust`"
}
