package archive

import (
	"google.golang.org/protobuf/proto"

	"github.com/hushdex/hushdex/internal/archive/archivepb"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// Wrap returns what carries a message between a node and the catalog. Its texts must be valid UTF-8.
func Wrap(cluster replication.ClusterID, m *archivepb.Message) replication.ArchiveMessage {
	encoded, _ := proto.Marshal(m) // A message that cannot be encoded is lost, as any may be.
	return replication.ArchiveMessage{Cluster: cluster, Body: encoded}
}

// Unwrap undoes Wrap. It returns nil for a message that is malformed, or of another cluster.
func Unwrap(cluster replication.ClusterID, wrapped replication.ArchiveMessage) *archivepb.Message {
	m := new(archivepb.Message)
	if wrapped.Cluster != cluster || proto.Unmarshal(wrapped.Body, m) != nil {
		return nil
	}
	return m
}
