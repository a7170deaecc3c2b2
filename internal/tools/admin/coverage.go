package admin

import (
	"bytes"
	"fmt"
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/archiving"
	"github.com/hushdex/hushdex/internal/catalog/ledger"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A program saves in admin/orders only the rows that it knows of, and may be older than its cluster.
// So the file says what it covers, or a restore would take a row that was not saved for one that was deleted.

// coversKey names a row that only these files have: the prefixes under which every row was saved.
var coversKey = append(slices.Clone(archiving.Key), 'c')

func noteCoverage(rows table.Rows, prefixes [][]byte) {
	rows[string(coversKey)] = codec.AppendList(nil, prefixes, func(prefix, dst []byte) []byte { return codec.AppendBytes(dst, prefix) })
}

// readCoverage returns the prefixes that the rows of a file cover. It completes those of a file that does not say.
func readCoverage(rows table.Rows) (prefixes [][]byte, _ error) {
	if _, isBackup := rows.Get(logstate.StateKey); isBackup {
		return orderPrefixes(), nil
	}
	if _, says := rows.Get(coversKey); !says {
		return ledger.CompleteReleasedPolicy(rows)
	}
	err := logstate.LoadRow(rows, coversKey, &prefixes, func(r *codec.Reader) [][]byte { return codec.List(r, (*codec.Reader).Bytes) })
	return prefixes, err
}

// checkCovers returns an error if a backup has a part of the policy that the file's program did not know of.
func (o *Orders) checkCovers(backup table.Reader) (err error) {
	for _, prefix := range ledger.PolicyPrefixes() {
		if slices.ContainsFunc(o.covers, func(covered []byte) bool { return bytes.HasPrefix(prefix, covered) }) {
			continue
		}
		backup.Scan(prefix, table.PrefixEnd(prefix), func(_, _ []byte) bool {
			err = fmt.Errorf("%s was saved by an earlier release, which left out a part of the policy that the backup has. Give --keep the newest backup in its place", o.Path)
			return false
		})
	}
	return err
}
