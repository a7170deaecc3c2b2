package archiving

import (
	"context"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/catalog/session"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// lostAfter is how long a node must have been down before the empty nodes of its group turn to the archive. It outlasts a restart.
const lostAfter = 10 * time.Second

// Receive handles a node's message.
func (g *Gate) Receive(from loop.Addr, wrapped replication.ArchiveMessage) {
	c, m := g.copier(), archive.Unwrap(g.log.Cluster, wrapped)
	if report := m.GetTaskReport(); report != nil && c != nil && c.draft != nil {
		c.draft.onReport(report)
	}
	published := g.log.PublishedMap()
	if request := m.GetRefillRequest(); request != nil && published != nil && c != nil && c.tail.Number != 0 && g.Heard() && !g.Superseded() {
		offered := c.copyFor(request)
		offer := &archivepb.RefillOffer{
			Need:     g.needOf(published.Group(published.GroupOf(request.Node)), published),
			Contents: c.archive.Describe(offered.Folder, c.newestTail(), g.log.Published), Published: uint64(g.log.Published), Map: published.Append(nil),
		}
		// A restored catalog lacks its last publications, and repeats them. That may wait for a node that lacks
		// slots, while its sources are past those publications, or it is and they are not. Only the archive can fill it then.
		if slices.ContainsFunc(g.cfg.Nodes.All(), func(s *session.Session) bool { return s.Published > g.log.Published && !s.Contradicted }) {
			offer.Need = archivepb.RefillOffer_NEED_CERTAIN
		}
		for at := offered.ReadFrom(); at < g.log.Published; {
			end := g.log.EpochEnd(at + 1)
			offer.Contents.Epochs, at = append(offer.Contents.Epochs, &archivepb.Epoch{Id: uint64(end.Epoch), Last: uint64(end.Position)}), end.Position
		}
		replication.Send(g.cfg.Env, from, loop.Control, archive.Wrap(g.log.Cluster, &archivepb.Message{Body: &archivepb.Message_RefillOffer{RefillOffer: offer}}))
	}
}

// copyFor returns the newest copy that a node has not found damaged, or else the newest of all.
// Other nodes may need other parts of a damaged copy, so they go on with it.
func (c *indexCopier) copyFor(request *archivepb.RefillRequest) archive.Copy {
	for _, candidate := range slices.Concat([]archive.Copy{c.newest}, c.older) {
		i := slices.IndexFunc(request.Failures, func(f *archivepb.RefillRequest_Failure) bool { return f.Folder == string(candidate.Folder) })
		if i < 0 {
			return candidate
		}
		c.audit(candidate.Folder, request.Failures[i].Object)
	}
	return c.newest
}

// audit has the leader read an object that a node has found damaged, so that its copy is replaced.
func (c *indexCopier) audit(folder archive.Folder, object string) {
	if c.reported[object] {
		return
	}
	c.reported[object] = true
	c.archiver.Work(indexQueue, func(ctx context.Context, a archive.Archive) error {
		a.NoteDamage(ctx, folder, &archive.Damage{Object: object})
		return nil
	}, func(error) { c.archiver.Expire() })
}

// needOf says whether only the archive can fill a group. A node that the members' log no longer reaches is not whole.
func (g *Gate) needOf(group index.Group, published *index.Map) archivepb.RefillOffer_Need {
	owned, _ := published.Duties(group.ID)
	nodes, need := slices.Clone(group.Nodes), archivepb.RefillOffer_NEED_CERTAIN
	for _, leaver := range group.Leavers {
		nodes = append(nodes, leaver.Node)
	}
	for _, node := range nodes {
		switch s := g.cfg.Nodes.Latest(node.Name); {
		case g.cfg.Nodes.Up(s):
			if g.cfg.Nodes.Holds(s, published, owned) && s.Durable.Position >= g.log.Oldest {
				return archivepb.RefillOffer_NEED_NONE
			}
		case g.cfg.Nodes.Silence(node.Name) < lostAfter && (s == nil || !s.Contradicted):
			return archivepb.RefillOffer_NEED_NONE
		case published.GroupOf(node.Name) != 0:
			need = archivepb.RefillOffer_NEED_LIKELY
		}
	}
	if len(owned) == 0 {
		return archivepb.RefillOffer_NEED_NONE
	}
	return need
}
