package ohttp

import (
	"math/rand/v2"
	"slices"
	"testing"
)

func TestNearlyAllAnswersHaveOneSizeWhateverTheIndexHolds(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	for _, uploads := range []float64{0, 0.1, 0.3, 0.5, 1} {
		for _, candidates := range []int{11, 16, 22} {
			// bucket returns both sizes of one that should have so many keys.
			bucket := func(keys int) (named, whole int) {
				for at := random.ExpFloat64(); at < float64(keys); at += random.ExpFloat64() {
					if entries := 1 + random.IntN(3); random.Float64() < uploads {
						named, whole = named+200, whole+400
					} else {
						named, whole = named+11+19*entries, whole+250*entries
					}
				}
				return named, whole
			}
			named, whole := make([]int, 1024), make([]int, 1024)
			for i := range named {
				named[i], whole[i] = bucket(candidates)
			}
			sample := NewSample(20, named, whole)
			for shorter := range uint8(2) {
				var sizes [2][]int
				for range 5000 {
					named, whole := bucket(candidates << shorter)
					sizes[0] = append(sizes[0], sample.PaddedSize(20-shorter, true, named+answerOverhead))
					sizes[1] = append(sizes[1], sample.PaddedSize(20-shorter, false, whole+answerOverhead))
				}
				for _, all := range sizes {
					if slices.Sort(all); all[0] != all[len(all)*985/1000] {
						t.Errorf("with %v uploads among %d candidates, under 98.5%% of the answers take %d bytes", uploads, candidates<<shorter, all[0])
					}
				}
				if uploads == 0 && shorter == 0 && candidates <= PinCandidates && (sizes[0][0] != 2<<10 || sizes[1][0] != 16<<10) {
					t.Errorf("without uploads, answers take %d and %d bytes", sizes[0][0], sizes[1][0])
				}
			}
		}
	}
}

func TestAnOutgrownPinsAnswersHaveOneSize(t *testing.T) {
	for _, large := range []int{1 << 10, 5 << 10, 9 << 10} {
		sample := NewSample(20, []int{large}, []int{large})
		for shorter := range uint8(7) { // a pin works until the index has grown about 60-fold
			for _, named := range []bool{false, true} {
				if least, most := sample.PaddedSize(20-shorter, named, answerOverhead), sample.PaddedSize(20-shorter, named, large<<shorter); least != most {
					t.Errorf("buckets of %d bytes, grown %d-fold, take from %d to %d", large, 1<<shorter, least, most)
				}
			}
		}
	}
}
