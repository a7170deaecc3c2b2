package filestore

import "github.com/hushdex/hushdex/internal/index"

// An entrySample describes one of about evenly spaced entries of a file. Samples tell what a
// merge would make of the file, at a cost that does not grow with the contexts.
type entrySample struct {
	generation index.Generation
	// provider and inlineSize are those of the entry's inline record, or 0.
	provider   index.ProviderNumber
	inlineSize uint32
}

func sampleOf(r *row, data []byte) entrySample {
	if !r.hasInline() {
		return entrySample{generation: r.generation()}
	}
	return entrySample{r.generation(), r.inline(data).provider(), uint32(len(r.inline(data)))}
}

// A mergeEffect is what rewriting a file would take out of it and add to it, as shares of its size.
type mergeEffect struct{ dead, added float64 }

// effectOn estimates that for a file of a tree.
func (s *summary) effectOn(f *entryFile, tree int) mergeEffect {
	if len(f.samples) == 0 {
		return mergeEffect{}
	}
	bare := float64(f.body-f.inlineBytes) / float64(max(f.entries, 1))
	var total, dead, added float64
	for _, sample := range f.samples {
		g, copied := sample.generation, float64(sample.inlineSize)
		total += bare + copied
		if s.isLarge(g) {
			dead += copied
			continue
		}
		if l := s.contexts.get(g); l != nil && tree == entryTree {
			added += inlineHeader + float64(l.sealedSize()) - copied
		} else if copied == 0 || !s.inlineIsLive(g, sample.provider) {
			dead += bare + copied
		}
	}
	return mergeEffect{dead / total, added / total}
}
