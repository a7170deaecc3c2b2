package fullscale

import (
	"math"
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

// A tally counts guesses, by the download's place in lengths.
type tally struct{ right, all Named }

func (t *tally) add(length int, right bool) {
	if t.all[length]++; right {
		t.right[length]++
	}
}

func (t *tally) named() (named Named) {
	for i := range named {
		named[i] = math.Round(1000*t.right[i]/max(t.all[i], 1)) / 10
	}
	return named
}

// Fetched says how often the operator can tell what somebody has fetched.
type Fetched struct {
	Model
	All Named `json:"all"`
	// Unpopular counts only the downloads of the 99% of content that is not hot.
	Unpopular Named `json:"unpopular"`
}

// What gives the operator a second of lookups with no sign of their readers, and asks what each download's first lookup was for.
func What(m Model, seed uint64) Fetched {
	w := newWorld(m, seed)
	var downloads [][]hash
	asked := map[bucket]bool{}
	for lookups := 0; lookups < rate; lookups += 2 * len(downloads[len(downloads)-1]) {
		downloads = append(downloads, w.download(lengths[len(downloads)%len(lengths)]))
		for _, h := range downloads[len(downloads)-1] {
			asked[w.bucketOf(h)], asked[w.absent()] = true, true
		}
	}
	var all, unpopular tally
	for i, d := range downloads {
		if length := i % len(lengths); length < len(Named{}) {
			right := w.guessFrom(w.bucketOf(d[0]), asked) == d[0]
			if all.add(length, right); w.rankOf(d[0]) >= w.hot {
				unpopular.add(length, right)
			}
		}
	}
	return Fetched{m, all.named(), unpopular.named()}
}

// guessFrom returns the likeliest first hash of a download that began in a bucket, given all the buckets that were asked for.
func (w *world) guessFrom(first bucket, asked map[bucket]bool) hash {
	byChance := float64(uint64(len(asked))*w.Candidates*w.FileBlocks) / hashes
	weights := map[hash]float64{}
	for h := range w.candidatesOf(first) {
		popularity, touched := w.popularity(h), 0
		if popularity == 0 {
			continue
		}
		for i := range w.FileBlocks {
			if asked[w.bucketOf(w.block(w.fileOf(h), i))] {
				touched++
			}
		}
		// Each term is the odds that so many of the file's other lookups are of the same download.
		odds, term := 1.0, 1.0
		for others := 1; others < min(touched, lengths[len(lengths)-1]); others++ {
			term *= float64(touched-others) / byChance
			odds += term
		}
		weights[h] = odds * popularity
	}
	return likeliest(weights)
}

// Who asks what one given reader has fetched. The operator knows in which window of time each of its lookups left the relay.
func Who(m Model, seed uint64, window time.Duration, trials int) Named {
	w := newWorld(m, seed)
	o := timer{w, w.following()}
	var t tally
	for i := range len(Named{}) {
		for range trials {
			d := w.download(lengths[i])
			t.add(i, o.guessAmong(w.crowds(d, window)) == d[0])
		}
	}
	return t.named()
}

// crowds returns all the lookups in the window of each of a download's. Some other downloads have lookups in several.
func (w *world) crowds(d []hash, window time.Duration) [][]bucket {
	crowds := make([][]bucket, len(d))
	for i, own := range d {
		for crowds[i] = append(crowds[i], w.bucketOf(own)); len(crowds[i]) < int(rate*window.Seconds()); {
			if w.IntN(2) == 0 {
				crowds[i] = append(crowds[i], w.absent())
				continue
			}
			other := w.download(w.lengthByLookup())
			w.Shuffle(len(other), func(a, b int) { other[a], other[b] = other[b], other[a] })
			crowds[i] = append(crowds[i], w.bucketOf(other[0]))
			for _, h := range other[1:] {
				if j := i + 1 + int(w.Int64N(int64(downloadTakes/window))); j < len(d) {
					crowds[j] = append(crowds[j], w.bucketOf(h))
				}
			}
		}
	}
	return crowds
}

// lengthByLookup returns that of the download which a random lookup belongs to.
func (w *world) lengthByLookup() int {
	for {
		if length := lengths[w.IntN(len(lengths))]; w.IntN(lengths[len(lengths)-1]) < length {
			return length
		}
	}
}

// A timer is an operator that knows when a reader asked.
type timer struct {
	*world
	following func(hash) float64
}

// guessAmong returns the likeliest first hash of a download that has a lookup in each crowd.
func (o timer) guessAmong(crowds [][]bucket) hash {
	weights := map[hash]float64{}
	o.eachCandidate(crowds[0], func(h hash, usual float64) { weights[h] += o.popularity(h) / usual })
	// Somebody else is fetching the file if the first lookup was not the reader's, and then has about 5.6 more lookups.
	sameDownload := 5.6 / rate / float64(o.FileBlocks)
	for _, later := range crowds[1:] {
		odds := map[file]float64{}
		o.eachCandidate(later, func(h hash, usual float64) { odds[o.fileOf(h)] += 1 / (usual + sameDownload) })
		for h := range weights {
			if weights[h] *= odds[o.fileOf(h)]; weights[h] == 0 {
				delete(weights, h)
			}
		}
	}
	return likeliest(weights)
}

// eachCandidate passes on each hash of some buckets, with how often its bucket is asked for anyway.
func (o timer) eachCandidate(crowd []bucket, visit func(h hash, usual float64)) {
	for _, b := range crowd {
		usual := float64(o.Candidates) / hashes
		for h := range o.candidatesOf(b) {
			usual += (o.popularity(h) + (meanLength-1)*o.following(h)) / meanLength
		}
		for h := range o.candidatesOf(b) {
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
