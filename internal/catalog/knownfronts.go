package catalog

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// maxKnownFronts is several times the fronts of the largest cluster.
const maxKnownFronts = 256

// knownFronts are the URLs of the fronts that have served, oldest first, also of those that have stopped. A reader that
// was given one can so tell that it is not another index's. This is a record, which replaces the list, and the row that keeps it.
type knownFronts []string

var knownFrontsKey = []byte{table.CatalogSpace, 'F'}

func (k knownFronts) append(dst []byte) []byte { return codec.AppendTexts(dst, k) }

func readKnownFronts(r *codec.Reader) knownFronts { return codec.List(r, (*codec.Reader).Text) }

// rememberFronts logs the URLs of the serving fronts that are new.
func (l *leader) rememberFronts() {
	if l.frontList == nil || l.knownFrontsAt > l.committed {
		return
	}
	next := slices.Clip(l.knownFronts)
	for _, n := range l.frontList.Fronts[:min(len(l.frontList.Fronts), maxKnownFronts)] {
		if !slices.Contains(next, n.URL) {
			next = append(next, n.URL)
		}
	}
	if len(next) > len(l.knownFronts) {
		l.knownFrontsAt, _ = l.propose(next[max(len(next)-maxKnownFronts, 0):].append(recordOf(kindKnownFronts)))
	}
}
