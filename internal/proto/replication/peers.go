package replication

import (
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A BoundRequest asks a node of the sender's group how far the published position can have come.
// It is how a node without a lease reads while the catalog is away. Its ID is random.
type BoundRequest struct {
	ID      uint64
	Cluster ClusterID
	// Members names the group's nodes. A node whose shard map differs does not reply.
	Members []string
}

func (m BoundRequest) append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendUint(append(dst, kindBoundRequest), m.ID), m.Cluster)
	return codec.AppendList(dst, m.Members, func(name string, dst []byte) []byte { return codec.AppendBytes(dst, name) })
}

func readBoundRequest(r *codec.Reader) Message {
	return BoundRequest{r.Uint64(), codec.Uint[ClusterID](r), codec.List(r, (*codec.Reader).Text)}
}

// A BoundReply says that nothing past Prepared has been published on the word of the named node.
type BoundReply struct {
	ID       uint64
	Name     string
	Prepared index.Position
	// Published and Target are the furthest that any leader has told the node of.
	Published, Target index.Position
	TargetDigest      Digest
}

func (m BoundReply) append(dst []byte) []byte {
	dst = codec.AppendBytes(codec.AppendUint(append(dst, kindBoundReply), m.ID), m.Name)
	dst = codec.AppendUint(codec.AppendUint(dst, m.Prepared), m.Published)
	return codec.AppendUint(codec.AppendUint(dst, m.Target), m.TargetDigest)
}

func readBoundReply(r *codec.Reader) Message {
	return BoundReply{r.Uint64(), r.Text(), codec.Uint[index.Position](r), codec.Uint[index.Position](r), codec.Uint[index.Position](r), codec.Uint[Digest](r)}
}
