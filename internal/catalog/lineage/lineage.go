// Package lineage tracks which index a table descends from, through restores, and which of the
// operator commands it includes. That keeps a restore from undoing a takedown unnoticed.
package lineage

import (
	"cmp"
	"errors"
	"math"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/catalog/workers"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var (
	lineageKey = []byte{table.CatalogSpace, 'v'}
	// clusterKey stands in for the state's Cluster after DropSecret.
	clusterKey   = []byte{table.CatalogSpace, 'C'}
	ancestorsKey = []byte{table.CatalogSpace, 'K'}
	originalsKey = []byte{table.CatalogSpace, 'B'}
)

// A Lineage says which index a table is of, and how new. Founding the cluster anew changes
// its ID and starts its positions again, so such a restore leaves a row with the first two fields.
type Lineage struct {
	// Origin is the ID that the cluster first had.
	Origin      replication.ClusterID
	Refoundings uint64
	Head        index.Position
	// Cluster tells apart two restores of one backup. It is 0 in the admin/orders of release 202b94c.
	Cluster replication.ClusterID
	// ancestors has the lineage at which each earlier cluster's keys and policy were taken over. That cluster may
	// have gone on, as it does during a drill. Release 202b94c and earlier ones did not record it.
	ancestors []Lineage
	// originals are the ancestors that a separate index was made from, by going back in time. Releases up to 949f21bb did not record them.
	originals []replication.ClusterID
	// commands is empty in what those releases saved, which is compared by position alone.
	commands commandHistory
}

// Read takes a whole table, or the rows of KeyPrefixes.
func Read(t table.Reader) (v Lineage, err error) {
	s, stateErr := logstate.Read(t)
	err = cmp.Or(stateErr, logstate.LoadRow(t, lineageKey, &v, readRow), logstate.LoadRow(t, clusterKey, &v.Cluster, codec.Uint[replication.ClusterID]),
		logstate.LoadRow(t, ancestorsKey, &v.ancestors, func(r *codec.Reader) []Lineage { return codec.List(r, readLineage) }),
		logstate.LoadRow(t, originalsKey, &v.originals, func(r *codec.Reader) []replication.ClusterID { return codec.List(r, codec.Uint[replication.ClusterID]) }),
		logstate.LoadRow(t, commandsKey, &v.commands, readCommandHistory))
	return v.at(&s), err
}

// Refounded reports whether a table comes from a reindex, or from going back in time.
func Refounded(t table.Reader) bool {
	_, found := t.Get(lineageKey)
	return found
}

// at completes the lineage of a row.
func (v Lineage) at(s *logstate.State) Lineage {
	return Lineage{cmp.Or(v.Origin, s.Cluster), v.Refoundings, max(v.Head, s.Head), cmp.Or(s.Cluster, v.Cluster), v.ancestors, v.originals, v.commands}
}

func (v Lineage) appendRow(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, v.Origin), v.Refoundings), v.Head)
}

func readRow(r *codec.Reader) Lineage {
	return Lineage{Origin: codec.Uint[replication.ClusterID](r), Refoundings: r.Uint64(), Head: codec.Uint[index.Position](r)}
}

// append encodes the exported fields.
func (v Lineage) append(dst []byte) []byte { return codec.AppendUint(v.appendRow(dst), v.Cluster) }

func readLineage(r *codec.Reader) Lineage {
	v := readRow(r)
	v.Cluster = codec.Uint[replication.ClusterID](r)
	return v
}

// Succeeds returns nil if v is of the same index as old, and has all that old has.
func (v Lineage) Succeeds(old Lineage) error {
	err := v.follows(old)
	if err == nil && !v.commands.hasAll(old.commands) {
		return errors.New("lacks changes of keys or policy, as after a drill or a rollback")
	}
	return err
}

// Amends reports whether restored comes from a restore that should have kept v: it kept an earlier state of v's cluster, and has had no command since.
func (v Lineage) Amends(restored Lineage) bool {
	earlier := func(k Lineage) bool { return k.Refoundings == v.Refoundings && v.follows(k) == nil }
	return restored.Succeeds(v) != nil && slices.ContainsFunc(restored.ancestors, earlier) && v.commands.hasAll(restored.commands)
}

// MayReplace reports whether v may be of a cluster that has taken the place of old's, by a reindex. An index that has gone back in time has not.
func (v Lineage) MayReplace(old Lineage) bool {
	return v.Origin == old.Origin && v.Refoundings > old.Refoundings && !slices.ContainsFunc(v.ancestors, func(k Lineage) bool {
		// A branch that old shares is part of the past of both.
		return k.Refoundings <= old.Refoundings && slices.Contains(v.originals, k.Cluster) && v.clusterAt(k.Refoundings+1) != old.clusterAt(k.Refoundings+1)
	})
}

// Inherited returns control.Roster.Inherited, with 0 where an earlier release recorded nothing.
// An index that has gone back in time has lost none of its original's steps: it has left them out on purpose.
func (v Lineage) Inherited() []index.Position {
	heads := make([]index.Position, v.Refoundings)
	for _, k := range v.ancestors {
		if slices.Contains(v.originals, k.Cluster) {
			k.Head = math.MaxUint64
		}
		if k.Refoundings < v.Refoundings {
			heads[k.Refoundings] = k.Head
		}
	}
	return heads
}

// Ancestors returns control.Roster.Ancestors.
func (v Lineage) Ancestors() (ids []uint64) {
	for refoundings := range v.Refoundings {
		ids = append(ids, uint64(v.clusterAt(refoundings)))
	}
	return ids
}

// clusterAt returns the ID that the cluster had after so many refoundings, or 0 if that is not known.
func (v Lineage) clusterAt(refoundings uint64) replication.ClusterID {
	for _, k := range append(slices.Clip(v.ancestors), v) {
		if k.Refoundings == refoundings {
			return k.Cluster
		}
	}
	return 0
}

// RestoredElsewhere reports whether running comes from another founding or restore than saved, and has none of its nodes' addresses.
// Nothing else tells a drill, beside which saved's cluster goes on, from the restore that has taken its place. Both are rows of
// KeyPrefixes, and running has its secret.
func RestoredElsewhere(running, saved table.Reader) (bool, error) {
	var now, then *index.Map
	s, stateErr := logstate.Read(running)
	old, err := Read(saved)
	err = cmp.Or(err, stateErr, logstate.LoadRow(running, logstate.MapKey, &now, index.ReadMap), logstate.LoadRow(saved, logstate.MapKey, &then, index.ReadMap))
	resumed, _ := logstate.ReadResumption(running)
	resumedThen, _ := logstate.ReadResumption(saved)
	v, lineageErr := Read(running)
	same := v.Refoundings == old.Refoundings && resumed == resumedThen
	if err = cmp.Or(err, lineageErr); err != nil || same || then == nil {
		return false, err
	}
	if s.MapVersion == 0 || now == nil { // Until it has a map of its own, the row is the old cluster's.
		return true, nil
	}
	addresses := meshAddresses(then)
	return !slices.ContainsFunc(meshAddresses(now), func(addr string) bool { return slices.Contains(addresses, addr) }), nil
}

func meshAddresses(m *index.Map) (addresses []string) {
	for _, g := range m.Groups {
		for _, n := range g.Nodes {
			addresses = append(addresses, n.Mesh)
		}
	}
	return addresses
}

// follows compares foundings and positions.
func (v Lineage) follows(old Lineage) error {
	switch {
	case v.Origin != old.Origin:
		return errors.New("is of another cluster")
	case slices.ContainsFunc(v.ancestors, func(k Lineage) bool { return k.Refoundings == old.Refoundings && k.follows(old) != nil }):
		return errors.New("was restored from an earlier state")
	case v.Refoundings == old.Refoundings && v.Cluster != old.Cluster && v.Cluster != 0 && old.Cluster != 0:
		return errors.New("is of another restore of the cluster")
	case cmp.Or(cmp.Compare(v.Refoundings, old.Refoundings), cmp.Compare(v.Head, old.Head)) < 0:
		return errors.New("is older")
	}
	return nil
}

// KeyPrefixes cover the rows that give the Oblivious HTTP keys, the lineage, any lost command and the expected workers.
func KeyPrefixes() [][]byte {
	return [][]byte{logstate.MapKey, logstate.StateKey, importsKey, lineageKey, clusterKey, ancestorsKey, originalsKey, commandsKey, acceptedKey, lostCommandKey, logstate.ResumptionKey, workers.ExpectedKey}
}

// DropSecret takes the sealing secret out of such rows, and leaves the lineage and the imports.
func DropSecret(rows table.Rows) error {
	v, err := Read(rows)
	s, stateErr := logstate.Read(rows)
	rows[string(importsKey)] = []byte(s.Imports)
	rows[string(lineageKey)], rows[string(clusterKey)] = v.appendRow(nil), codec.AppendUint(nil, v.Cluster)
	delete(rows, string(logstate.StateKey))
	return cmp.Or(err, stateErr)
}
