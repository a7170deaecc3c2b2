package lookup

import (
	"cmp"
	"fmt"
	"net/http"
	"strings"
)

// These headers have an Identity: on a layout, on a response with frames, on the opening of a stream, and inside an encapsulated response.
const (
	ClusterHeader = "Hushdex-Cluster"
	IndexHeader   = "Hushdex-Index"
)

// An Identity is what a server says of where its answers come from. It is zero while the server is starting.
type Identity struct {
	// Cluster changes whenever positions start again: at a reindex, or on going back in time.
	Cluster string `json:"cluster,omitempty"`
	// Index is set only if the cluster has taken over the name of an earlier one.
	Index string `json:"index,omitempty"`
}

// IdentityIn reads a response's headers.
func IdentityIn(h http.Header) Identity { return Identity{h.Get(ClusterHeader), h.Get(IndexHeader)} }

// AddTo writes them.
func (id Identity) AddTo(h http.Header) {
	if id.Cluster != "" {
		h.Set(ClusterHeader, id.Cluster)
	}
	if id.Index != "" {
		h.Set(IndexHeader, id.Index)
	}
}

// Name returns the index's name, or "".
func (id Identity) Name() string { return cmp.Or(id.Index, id.Cluster) }

// SameIndex reports whether two identities have a name or a cluster in common. An older relay passes on only the cluster.
func (id Identity) SameIndex(other Identity) bool {
	return id.Name() == other.Name() || id.Cluster != "" && id.Cluster == other.Cluster
}

// FormatName returns the text of a cluster's ID or an index's name, which is "" for 0.
func FormatName(number uint64) string {
	if number == 0 {
		return ""
	}
	return fmt.Sprintf("%016x", number)
}

// CheckName returns an error for text that FormatName cannot have made.
func CheckName(text string) error {
	if len(text) != 16 || strings.Trim(text, "0123456789abcdef") != "" {
		return fmt.Errorf("%q is not an index's name, which is 16 lower-case hex digits, as `hushdex status` prints it", text)
	}
	return nil
}
