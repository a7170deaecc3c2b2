package catalog

import (
	"cmp"
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var (
	vintageKey = []byte{table.CatalogSpace, 'v'}
	// clusterKey stands in for the state's Cluster after DropSecret.
	clusterKey = []byte{table.CatalogSpace, 'C'}
	keptKey    = []byte{table.CatalogSpace, 'K'}
)

// A Vintage says which index a table is of, and how new. Founding the cluster anew changes
// its ID and starts its positions again, so such a restore leaves a row with the first two fields.
type Vintage struct {
	// Origin is the ID that the cluster first had.
	Origin      replication.ClusterID
	Refoundings uint64
	Head        index.Position
	// Cluster tells apart two restores of one backup. It is 0 in the admin/orders of release 202b94c.
	Cluster replication.ClusterID
	// kept has the vintage at which each earlier cluster's keys and policy were taken over. That cluster may
	// have gone on, as it does during a drill. Release 202b94c and earlier ones did not record it.
	kept []Vintage
}

// ReadVintage takes a whole table, or the rows of KeyPrefixes.
func ReadVintage(t table.Reader) (v Vintage, err error) {
	s, stateErr := readState(t)
	err = cmp.Or(stateErr, loadRow(t, vintageKey, &v, readVintageRow), loadRow(t, clusterKey, &v.Cluster, codec.Uint[replication.ClusterID]),
		loadRow(t, keptKey, &v.kept, func(r *codec.Reader) []Vintage { return codec.List(r, readVintage) }))
	return v.at(&s), err
}

func (c *Catalog) vintage() Vintage { return c.restored.at(&c.state) }

// at completes the vintage of a row.
func (v Vintage) at(s *state) Vintage {
	return Vintage{cmp.Or(v.Origin, s.Cluster), v.Refoundings, max(v.Head, s.Head), cmp.Or(s.Cluster, v.Cluster), v.kept}
}

func (v Vintage) appendRow(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, v.Origin), v.Refoundings), v.Head)
}

func readVintageRow(r *codec.Reader) Vintage {
	return Vintage{Origin: codec.Uint[replication.ClusterID](r), Refoundings: r.Uint64(), Head: codec.Uint[index.Position](r)}
}

// append encodes all but kept.
func (v Vintage) append(dst []byte) []byte { return codec.AppendUint(v.appendRow(dst), v.Cluster) }

func readVintage(r *codec.Reader) Vintage {
	v := readVintageRow(r)
	v.Cluster = codec.Uint[replication.ClusterID](r)
	return v
}

// refound writes the vintage of a cluster that takes over from v.
func (v Vintage) refound(t table.Writer) {
	t.Set(vintageKey, Vintage{Origin: v.Origin, Refoundings: v.Refoundings + 1}.appendRow(nil))
	t.Set(keptKey, codec.AppendList(nil, append(slices.Clone(v.kept), v), Vintage.append))
}

// Succeeds returns nil if v is of the same index as old, and has all that old has.
func (v Vintage) Succeeds(old Vintage) error {
	switch {
	case v.Origin != old.Origin:
		return errors.New("is of another cluster")
	case slices.ContainsFunc(v.kept, func(k Vintage) bool { return k.Refoundings == old.Refoundings && k.Succeeds(old) != nil }):
		return errors.New("was restored from an earlier state")
	case v.Refoundings == old.Refoundings && v.Cluster != old.Cluster && v.Cluster != 0 && old.Cluster != 0:
		return errors.New("is of another restore of the cluster")
	case cmp.Or(cmp.Compare(v.Refoundings, old.Refoundings), cmp.Compare(v.Head, old.Head)) < 0:
		return errors.New("is older")
	}
	return nil
}

// KeyPrefixes cover the rows that give the Oblivious HTTP keys and the vintage.
func KeyPrefixes() [][]byte {
	return [][]byte{mapKey, stateKey, vintageKey, clusterKey, keptKey}
}

// DropSecret takes the sealing secret out of such rows, and leaves the vintage.
func DropSecret(rows table.Rows) error {
	v, err := ReadVintage(rows)
	rows[string(vintageKey)], rows[string(clusterKey)] = v.appendRow(nil), codec.AppendUint(nil, v.Cluster)
	delete(rows, string(stateKey))
	return err
}
