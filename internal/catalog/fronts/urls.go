package fronts

import (
	"slices"

	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// maxRetiredURLs bounds the known URLs that are no longer in use. Each adds 19 bytes to every layout.
const maxRetiredURLs = 256

// knownURLs are the find URLs of the fronts, nodes and spares, oldest first, also of those that have stopped or been replaced.
// A reader that was given one can so tell that it is not another index's. This is a record, which replaces the list, and the row that keeps it.
type knownURLs []string

// KnownURLsKey names that row. A reindex keeps it, since readers keep their lists.
var KnownURLsKey = []byte{table.CatalogSpace, 'F'}

func (k knownURLs) append(dst []byte) []byte { return codec.AppendTexts(dst, k) }

func readKnownURLs(r *codec.Reader) knownURLs { return codec.List(r, (*codec.Reader).Text) }

func (k knownURLs) Apply(t table.Writer) error {
	t.Set(KnownURLsKey, k.append(nil))
	return nil
}

// with adds the URLs in use, and drops the oldest of the others past maxRetiredURLs. It reports whether any was new.
func (k knownURLs) with(inUse map[string]bool) (next knownURLs, changed bool) {
	retired := k.without(inUse)
	if len(k)-len(retired) == len(inUse) {
		return k, false
	}
	next = retired[max(len(retired)-maxRetiredURLs, 0):]
	for url := range inUse {
		next = append(next, url)
	}
	slices.Sort(next[len(next)-len(inUse):])
	return next, true
}

func (k knownURLs) without(urls map[string]bool) knownURLs {
	return slices.DeleteFunc(slices.Clone(k), func(url string) bool { return urls[url] })
}

// rememberURLs logs the list if a front, node or spare has a new URL.
func (r *Roster) rememberURLs() {
	if r.list == nil || r.log.Shards == nil || r.knownAt > r.log.Committed {
		return
	}
	if next, changed := r.state.known.with(urlsOf(slices.Concat(r.list.Fronts, r.groupedNodes(), r.nodes.Spares()))); changed {
		r.knownAt, _ = r.log.Propose(next.append(logstate.Header(logstate.KindKnownURLs)))
	}
}

// ungroupedURLs returns the known URLs that the shard map does not already tell every server.
func (r *Roster) ungroupedURLs() []string { return r.state.known.without(urlsOf(r.groupedNodes())) }

func (r *Roster) groupedNodes() (nodes []index.Node) {
	for _, g := range r.log.Groups() {
		nodes = append(nodes, g.Nodes...)
	}
	return nodes
}

func urlsOf(servers []index.Node) map[string]bool {
	urls := make(map[string]bool, len(servers))
	for _, s := range servers {
		if s.URL != "" {
			urls[s.URL] = true
		}
	}
	return urls
}
