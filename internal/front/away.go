package front

import (
	"slices"
	"sync"

	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// maxKnownFronts is several times the fronts of the largest cluster.
const maxKnownFronts = 256

// knownFronts remembers the URLs of the cluster's fronts, also of those that have stopped.
// A reader that was given one of them can so tell that it is not another index's.
type knownFronts struct {
	mu sync.Mutex
	// urls has the one that was first seen last at its end.
	urls []string
}

func (k *knownFronts) note(url string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	if !slices.Contains(k.urls, url) {
		k.urls = append(k.urls[max(len(k.urls)+1-maxKnownFronts, 0):], url)
	}
}

// except returns the digests of the URLs that are not listed.
func (k *knownFronts) except(listed []string) (digests []string) {
	k.mu.Lock()
	defer k.mu.Unlock()
	for _, url := range k.urls {
		if !slices.Contains(listed, url) {
			digests = append(digests, lookup.URLDigest(url))
		}
	}
	return digests
}

func (s *Server) noteFronts() {
	for _, n := range slices.Concat(s.replica.Fronts(), s.replica.FrontsDown()) {
		s.knownFronts.note(n.URL)
	}
}
