package replication

import (
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// PeerLease is how long a PeerGrant lasts, counted from when the node asked. Publication waits
// about as long for a group that has been without the catalog, and for a node that has just started.
const PeerLease = time.Second

// Term is how long a process may give and use peer leases, counted from when it sent the last report that the catalog renewed it for.
// A cluster that goes on without such processes waits that long, which must leave it time to recover within a minute.
const Term = 35 * time.Second

// A Footing names what a process holds on its machine, and no other can meanwhile.
type Footing [2]uint64

// Shares reports whether two footings have something in common, so that they are of one process, or one began after the other had ended.
func (f Footing) Shares(other Footing) bool { return f[0] == other[0] || f[1] == other[1] }

// Append encodes f.
func (f Footing) Append(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(dst, f[0]), f[1])
}

// ReadFooting decodes a Footing.
func ReadFooting(r *codec.Reader) Footing { return Footing{r.Uint64(), r.Uint64()} }

// A PeerRequest asks a node of the sender's group for a peer lease. It is how a node reads while the catalog is away.
type PeerRequest struct {
	Cluster     ClusterID
	Incarnation Incarnation
	// Sent is the asker's clock.
	Sent time.Duration
	// Members names the group's nodes. A node whose shard map differs does not reply.
	Members []string
}

func (m PeerRequest) append(dst []byte) []byte { return m.appendFields(append(dst, kindPeerRequest)) }

func (m PeerRequest) appendFields(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, m.Cluster), m.Incarnation), uint64(m.Sent))
	return codec.AppendTexts(dst, m.Members)
}

func readPeerRequest(r *codec.Reader) Message {
	return PeerRequest{codec.Uint[ClusterID](r), codec.Uint[Incarnation](r), time.Duration(r.Uint64()), codec.List(r, (*codec.Reader).Text)}
}

// A PeerGrant says that nothing past Prepared is published on the word of the named node, until PeerLease after the request was sent.
type PeerGrant struct {
	Request PeerRequest
	// Name and Mesh are those of the process that grants.
	Name, Mesh string
	Prepared   index.Position
	// Pair is the one that the node is in, if any.
	Pair Pair
	// Published and Target are the furthest that any leader has told the node of.
	Published, Target index.Position
	TargetDigest      Digest
}

func (m PeerGrant) append(dst []byte) []byte {
	dst = codec.AppendBytes(codec.AppendBytes(m.Request.appendFields(append(dst, kindPeerGrant)), m.Name), m.Mesh)
	dst = codec.AppendUint(m.Pair.append(codec.AppendUint(dst, m.Prepared)), m.Published)
	return codec.AppendUint(codec.AppendUint(dst, m.Target), m.TargetDigest)
}

func readPeerGrant(r *codec.Reader) Message {
	return PeerGrant{
		readPeerRequest(r).(PeerRequest), r.Text(), r.Text(), codec.Uint[index.Position](r), readPair(r),
		codec.Uint[index.Position](r), codec.Uint[index.Position](r), codec.Uint[Digest](r),
	}
}

// A Pair tells a process that the catalog's log has paired it with one other of its group, whose third node is
// down. Nothing is published unless one of the two has prepared for it, so each needs only the other's peer lease.
type Pair struct {
	// At is where the log stood when the pair was made, or 0 for none. A later pair's is higher.
	At index.Position
	// Partner names the other node. If it is empty, the process is to leave every pair up to At.
	Partner string
}

func (p Pair) append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(dst, p.At), p.Partner)
}

func readPair(r *codec.Reader) Pair { return Pair{codec.Uint[index.Position](r), r.Text()} }
