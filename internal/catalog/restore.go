package catalog

import (
	"cmp"
	"errors"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var vintageKey = []byte{table.CatalogSpace, 'v'}

// A Vintage says which index a table is of, and how new. Founding the cluster anew changes
// its ID and starts its positions again, so such a restore leaves a row with the first two fields.
type Vintage struct {
	// Origin is the ID that the cluster first had.
	Origin      replication.ClusterID
	Refoundings uint64
	Head        index.Position
}

// ReadVintage takes a whole table, or the rows of KeyPrefixes.
func ReadVintage(t table.Reader) (v Vintage, err error) {
	if row, found := t.Get(vintageKey); found {
		r := codec.NewReader(row)
		v = Vintage{codec.Uint[replication.ClusterID](r), r.Uint64(), codec.Uint[index.Position](r)}
		err = r.Close()
	}
	s, stateErr := readState(t)
	v.Origin, v.Head = cmp.Or(v.Origin, s.Cluster), max(v.Head, s.Head)
	return v, cmp.Or(err, stateErr)
}

func (v Vintage) encode() []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(nil, v.Origin), v.Refoundings), v.Head)
}

// Succeeds returns nil if v is of the same index as old, and no older.
func (v Vintage) Succeeds(old Vintage) error {
	if v.Origin != old.Origin {
		return errors.New("is of another cluster")
	}
	if cmp.Or(cmp.Compare(v.Refoundings, old.Refoundings), cmp.Compare(v.Head, old.Head)) < 0 {
		return errors.New("is older")
	}
	return nil
}

// KeyPrefixes cover the rows that give the Oblivious HTTP keys and the vintage.
func KeyPrefixes() [][]byte { return [][]byte{mapKey, stateKey, vintageKey} }

// DropSecret takes the sealing secret out of such rows, and leaves the vintage.
func DropSecret(rows table.Rows) error {
	v, err := ReadVintage(rows)
	rows[string(vintageKey)] = v.encode()
	delete(rows, string(stateKey))
	return err
}

// ReadKeys returns the Oblivious HTTP keys of a table.
func ReadKeys(t table.Reader) (index.OHTTPKeys, error) {
	row, found := t.Get(mapKey)
	if !found {
		return index.OHTTPKeys{}, nil
	}
	r := codec.NewReader(row)
	m := index.ReadMap(r)
	if err := r.Close(); err != nil {
		return index.OHTTPKeys{}, err
	}
	return m.OHTTP, nil
}

// Refound makes a restored table found a new cluster, for empty nodes, with the Oblivious HTTP keys of
// newest, which may be t itself. That cluster is closed, since it would deny content that was acknowledged.
// The caller must make the ledger start over.
func Refound(t table.Writer, newest table.Reader) error {
	v, err := ReadVintage(newest)
	lastMap, hadMap := newest.Get(mapKey)
	space := []byte{table.CatalogSpace}
	t.DeleteRange(space, table.PrefixEnd(space))
	if hadMap {
		t.Set(mapKey, lastMap) // only for its keys, which readers have pinned
	}
	t.Set(vintageKey, Vintage{Origin: v.Origin, Refoundings: v.Refoundings + 1}.encode())
	t.Set(stateKey, (&state{Closed: true}).encode())
	return err
}
