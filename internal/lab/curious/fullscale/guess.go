package fullscale

import (
	"math/rand/v2"
	"time"
)

const (
	// rate is the lookups a second of all readers.
	rate = 250_000
	// downloadTakes is the time over which another reader's lookups are spread.
	downloadTakes = 2 * time.Second
)

// Named is the percentage of downloads of 1, 2, 3 and 5 lookups whose first hash the operator names.
type Named [4]float64

// What gives the operator a second of lookups with no sign of their readers, and asks what each download's first lookup was for.
func What(seed uint64) (named Named) {
	r := readers{rand.New(rand.NewPCG(seed, 0))}
	var downloads [][]hash
	asked := map[bucket]bool{}
	for lookups := 0; lookups < rate; lookups += 2 * len(downloads[len(downloads)-1]) {
		downloads = append(downloads, r.download(lengths[len(downloads)%len(lengths)]))
		for _, h := range downloads[len(downloads)-1] {
			asked[h.bucket()], asked[r.absent()] = true, true
		}
	}
	touched := map[file]int{}
	for b := range asked {
		for _, h := range b.hashes() {
			touched[h.file()]++
		}
	}
	byChance := float64(len(asked)) * candidates * fileBlocks / hashes
	for i, d := range downloads {
		if i%len(lengths) >= len(named) {
			continue
		}
		weights := map[hash]float64{}
		for _, h := range d[0].bucket().hashes() {
			// Each term is the odds that so many of the file's other lookups are of the same download.
			odds, term := 1.0, 1.0
			for others := 1; others < min(touched[h.file()], lengths[len(lengths)-1]); others++ {
				term *= float64(touched[h.file()]-others) / byChance
				odds += term
			}
			weights[h] = odds * h.popularity()
		}
		if likeliest(weights) == d[0] {
			named[i%len(lengths)] += 100 * float64(len(lengths)) / float64(len(downloads))
		}
	}
	return named
}

// Who asks what one given reader has fetched. The operator knows in which window of time each of its lookups left the relay.
func Who(seed uint64, window time.Duration, trials int) (named Named) {
	r := readers{rand.New(rand.NewPCG(seed, 0))}
	for i := range named {
		for range trials {
			if d := r.download(lengths[i]); guessAmong(r.crowds(d, window)) == d[0] {
				named[i] += 100 / float64(trials)
			}
		}
	}
	return named
}

// crowds returns all the lookups in the window of each of a download's. Some other downloads have lookups in several.
func (r readers) crowds(d []hash, window time.Duration) [][]bucket {
	crowds := make([][]bucket, len(d))
	for i, own := range d {
		for crowds[i] = append(crowds[i], own.bucket()); len(crowds[i]) < int(rate*window.Seconds()); {
			if r.IntN(2) == 0 {
				crowds[i] = append(crowds[i], r.absent())
				continue
			}
			other := r.download(r.lengthByLookup())
			r.Shuffle(len(other), func(a, b int) { other[a], other[b] = other[b], other[a] })
			crowds[i] = append(crowds[i], other[0].bucket())
			for _, h := range other[1:] {
				if j := i + 1 + int(r.Int64N(int64(downloadTakes/window))); j < len(d) {
					crowds[j] = append(crowds[j], h.bucket())
				}
			}
		}
	}
	return crowds
}

// lengthByLookup returns that of the download which a random lookup belongs to.
func (r readers) lengthByLookup() int {
	for {
		if length := lengths[r.IntN(len(lengths))]; r.IntN(lengths[len(lengths)-1]) < length {
			return length
		}
	}
}

// guessAmong returns the likeliest first hash of a download that has a lookup in each crowd.
func guessAmong(crowds [][]bucket) hash {
	weights := map[hash]float64{}
	eachCandidate(crowds[0], func(h hash, usual float64) { weights[h] += h.popularity() / usual })
	// Somebody else is fetching the file if the first lookup was not the reader's, and then has about 5.6 more lookups.
	const sameDownload = 5.6 / rate / fileBlocks
	for _, later := range crowds[1:] {
		odds := map[file]float64{}
		eachCandidate(later, func(h hash, usual float64) { odds[h.file()] += 1 / (usual + sameDownload) })
		for h := range weights {
			if weights[h] *= odds[h.file()]; weights[h] == 0 {
				delete(weights, h)
			}
		}
	}
	return likeliest(weights)
}

// eachCandidate passes on each hash of some buckets, with how often its bucket is asked for anyway.
func eachCandidate(crowd []bucket, visit func(h hash, usual float64)) {
	for _, b := range crowd {
		usual, all := float64(candidates)/hashes, b.hashes()
		for _, h := range all {
			usual += (h.popularity() + (meanLength-1)*h.following()) / meanLength
		}
		for _, h := range all {
			visit(h, usual)
		}
	}
}

func likeliest(weights map[hash]float64) (best hash) {
	most := 0.0
	for h, weight := range weights {
		if weight > most || weight == most && h < best {
			best, most = h, weight
		}
	}
	return best
}
