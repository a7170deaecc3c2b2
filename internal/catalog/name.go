package catalog

import (
	"bytes"
	"cmp"
	"errors"

	"github.com/hushdex/hushdex/internal/catalog/fronts"
	"github.com/hushdex/hushdex/internal/catalog/lineage"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// nameOf returns the name of a cluster's index. shards may be nil.
func nameOf(cluster replication.ClusterID, shards *index.Map) index.Name {
	if shards != nil && shards.Name != 0 {
		return shards.Name
	}
	return index.Name(cluster)
}

// An Inheritance is what readers know an index by: its name and, for older readers, its URLs. A new cluster
// gets it only on the operator's word, since a drill that had it would pass for the original.
type Inheritance struct {
	Name index.Name
	urls []byte
}

// ReadInheritance takes a table, or the rows of the operator's commands.
func ReadInheritance(t table.Reader) (Inheritance, error) {
	var shards *index.Map
	v, err := lineage.Read(t)
	if err := cmp.Or(err, logstate.LoadRow(t, logstate.MapKey, &shards, index.ReadMap)); err != nil {
		return Inheritance{}, err
	}
	if v.Refoundings == 0 { // The commands of release 202b94c have only the first ID.
		v.Cluster = cmp.Or(v.Cluster, v.Origin)
	}
	urls, _ := t.Get(fronts.KnownURLsKey)
	h := Inheritance{nameOf(v.Cluster, shards), bytes.Clone(urls)}
	if h.Name == 0 || shards == nil {
		return h, errors.New("there is no name to keep: leave out --same-index, or use a backup or an orders file from when the index was serving")
	}
	return h, nil
}

// Apply follows Refound. The zero Inheritance makes a separate index.
func (h Inheritance) Apply(t table.Writer) error {
	var shards *index.Map
	err := logstate.LoadRow(t, logstate.MapKey, &shards, index.ReadMap)
	if err == nil && shards != nil {
		shards.Name = h.Name
		t.Set(logstate.MapKey, shards.Append(nil))
	}
	h.applyURLs(t)
	return err
}

func (h Inheritance) applyURLs(t table.Writer) {
	if len(h.urls) > 0 {
		t.Set(fronts.KnownURLsKey, h.urls)
	}
}
