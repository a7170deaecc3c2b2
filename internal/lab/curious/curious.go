// Package curious measures privacy. It records real readers' traffic at a relay and at the
// index, and then plays an operator and a relay that each try to name what a reader asked for.
//
// Both know all that is public, and more: every advertisement, how popular each hash is,
// and how readers behave. A session's first lookup follows the standard skew, and the rest
// are drawn evenly from one of that hash's contexts. A guess is right if it names the first.
package curious

import (
	"context"
	"fmt"
	"log/slog"
	"math"
	"net/http"
	"slices"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/synth"
)

// Options describe an index that holds the Base of a world, and nothing else.
type Options struct {
	Progress *synth.Progress
	// Find holds the index's find URLs, which Transport reaches.
	Find      []string
	Transport http.RoundTripper
	// Keys are the operator's.
	Keys *ohttp.Keyring
	// Sessions is how many there are of one lookup. Each greater length has a fifth as many.
	Sessions int
	Log      *slog.Logger
}

var (
	lengths = []int{1, 2, 3, 5, 10, 20}
	windows = []int{10, 100, 1000}
)

// maxUnpadded bounds the costliest guesses: without padding no two sessions look alike, so each is worked out anew.
const maxUnpadded = 1000

// A Result holds percentages of sessions whose first hash was named.
type Result struct {
	Candidates float64   `json:"candidates"`
	ByLength   []Figures `json:"by_length"`
	// ByTiming is for single lookups, and an operator that knows when the reader asked to within so many lookups.
	ByTiming map[int]float64 `json:"by_timing"`
	// Usual is the percentage of responses that have the smallest padded size.
	Usual float64 `json:"usual_size"`
}

// Figures are for the sessions of one length.
type Figures struct {
	Lookups  int `json:"lookups"`
	Sessions int `json:"sessions"`
	// Blind sees no traffic, and names the most popular hash.
	Blind float64 `json:"blind"`
	// Operator reads every request, and links those that differ from the rest in any way but their prefix.
	Operator float64 `json:"operator"`
	// Relay sees the sizes of each reader's responses, and has asked for every bucket to learn its size.
	Relay float64 `json:"relay"`
	// Unpadded is what the relay would get without padding, in the first maxUnpadded sessions.
	Unpadded float64 `json:"relay_unpadded"`
	// Linked sees each reader's prefixes: an operator whose readers use no relay, or whose relay colludes.
	Linked float64 `json:"linked"`
}

// Run records the traffic and plays the adversaries. It fails on a wrong answer.
func Run(ctx context.Context, o Options) (Result, error) {
	pin, _, err := ohttp.FetchPin(ctx, o.Transport, o.Find[0]+ohttp.GatewayPath)
	if err != nil {
		return Result{}, err
	}
	o.Log.Info("tabulating the advertisements", "pin", pin)
	t := newTable(o.Progress, pin.PrefixBits)
	sessions := t.drawSessions(o.Progress, o.Sessions)
	o.Log.Info("recording", "lengths", lengths)
	if err := record(ctx, o, pin, sessions); err != nil {
		return Result{}, err
	}
	o.Log.Info("asking for every bucket, as the relay", "buckets", 1<<pin.PrefixBits)
	sizes, err := measureBuckets(ctx, o, pin)
	if err != nil {
		return Result{}, err
	}
	// A relay whose table is wrong would guess badly, and that would pass for privacy.
	for _, s := range slices.Concat(sessions...) {
		for _, x := range s.exchanges {
			if want := sizes[x.bucket].unpadded; x.unpadded != want {
				return Result{}, fmt.Errorf("bucket %d took %d bytes for a reader, and %d for the relay", x.bucket, x.unpadded, want)
			}
		}
	}
	o.Log.Info("guessing")
	return t.play(sessions, sizes), nil
}

// play takes the sessions of each length, and the response's sizes for each bucket.
func (t *table) play(sessions [][]*session, sizes []responseSizes) Result {
	nothing := t.observer(func(bucket) int { return 0 })
	prefixes := t.observer(func(b bucket) int { return int(b) })
	padded := t.observer(func(b bucket) int { return sizes[b].padded })
	unpadded := t.observer(func(b bucket) int { return sizes[b].unpadded })
	blind := nothing.guess([]int{0})

	result := Result{Candidates: math.Round(10*float64(t.stored)/float64(len(sizes))) / 10, ByTiming: map[int]float64{}}
	for _, group := range sessions {
		by := func(o *observer, limit int, sees func(exchange) int) float64 {
			return percent(group[:min(len(group), limit)], func(s *session) bool { return o.guess(s.seen(sees)) == s.hashes[0] })
		}
		alike := map[string][]*session{}
		for _, s := range group {
			alike[s.exchanges[0].fingerprint] = append(alike[s.exchanges[0].fingerprint], s)
		}
		likeliest := map[string]synth.Hash{}
		for fingerprint, crowd := range alike {
			likeliest[fingerprint] = prefixes.likeliestAmong(crowd)
		}
		result.ByLength = append(result.ByLength, Figures{
			Lookups: len(group[0].hashes), Sessions: len(group),
			Blind:    percent(group, func(s *session) bool { return blind == s.hashes[0] }),
			Operator: percent(group, func(s *session) bool { return likeliest[s.exchanges[0].fingerprint] == s.hashes[0] }),
			Relay:    by(padded, len(group), func(x exchange) int { return x.padded }),
			Unpadded: by(unpadded, maxUnpadded, func(x exchange) int { return x.unpadded }),
			Linked:   by(prefixes, len(group), func(x exchange) int { return int(x.bucket) }),
		})
	}
	singles := sessions[0]
	for _, window := range windows {
		named := map[*session]synth.Hash{}
		for from := 0; from < len(singles); from += window {
			crowd := singles[from:min(from+window, len(singles))]
			hash := prefixes.likeliestAmong(crowd)
			for _, s := range crowd {
				named[s] = hash
			}
		}
		result.ByTiming[window] = percent(singles, func(s *session) bool { return named[s] == s.hashes[0] })
	}
	result.Usual = percent(singles, func(s *session) bool { return s.exchanges[0].padded < 2*ohttp.PaddedSize(0) })
	return result
}

func percent(sessions []*session, counts func(*session) bool) float64 {
	n := 0
	for _, s := range sessions {
		if counts(s) {
			n++
		}
	}
	return math.Round(1e4*float64(n)/float64(len(sessions))) / 100
}
