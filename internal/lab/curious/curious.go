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
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/lab/curious/fullscale"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/synth"
)

// Options describe an index that holds the Base of a world and all of its uploaders' chains, and nothing else.
type Options struct {
	Progress *synth.Progress
	// Find is one find URL of the index, which Transport reaches. Each server chooses its padding itself, and a relay knows which has answered.
	Find      string
	Transport http.RoundTripper
	// Keys are the operator's.
	Keys *ohttp.Keyring
	// Sessions is how many there are of one lookup. Each greater length has a fifth as many.
	Sessions int
	Log      *slog.Logger
}

var (
	lengths = []int{1, 2, 3, 5, 10, 20}
	// windows are in ms. The first is the relay's period, and a random delay at the relay would add to it.
	windows = []int{4, 8, 16, 100}
	// models vary one thing at a time.
	models = []fullscale.Model{
		fullscale.Usual,
		{Roots: true, FileBlocks: 4, Candidates: 16},
		{Roots: true, FileBlocks: 256, Candidates: 16},
		{Roots: true, FileBlocks: 32, Candidates: 64},
		{Roots: true, FileBlocks: 32, Candidates: 256},
		{Roots: true, FileBlocks: 32, Candidates: 4096},
		{FileBlocks: 32, Candidates: 16},
	}
)

// maxUnpadded bounds the costliest guesses: without padding no two sessions look alike, so each is worked out anew.
const maxUnpadded = 1000

// A Result holds percentages of sessions whose first hash was named.
type Result struct {
	Candidates float64 `json:"candidates"`
	// UploadShare is the percentage of the hashes that are of uploads.
	UploadShare float64 `json:"upload_share"`
	// Who asks what one given reader has fetched, which is what a relay should hide. It has a Reader for "apps" and for "gateways".
	Who map[string]Reader `json:"who"`
	// WhoByTiming is simulated at full scale, by the ms to which the operator knows when each of a reader's lookups left the relay.
	WhoByTiming map[int]fullscale.Named `json:"who_by_timing"`
	// What asks only what somebody has fetched, which a relay does not hide. It is simulated at full scale too.
	What []fullscale.Fetched `json:"what"`
}

// A Reader holds the figures of one kind of reader.
type Reader struct {
	ByLength []Figures `json:"by_length"`
	// Usual is the percentage of responses that have the commonest size, and Bytes their mean size.
	Usual float64 `json:"usual_size"`
	Bytes int     `json:"bytes"`
}

// Excess returns by how many points the better of the operator and the relay beats a blind guess at any reader's single lookups.
func (r Result) Excess() (points float64) {
	for _, reader := range r.Who {
		singles := reader.ByLength[0]
		points = max(points, singles.Operator-singles.Blind, singles.Relay-singles.Blind)
	}
	return points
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
	pin, _, err := ohttp.FetchPin(ctx, o.Transport, o.Find+ohttp.GatewayPath)
	if err != nil {
		return Result{}, err
	}
	o.Log.Info("tabulating the advertisements", "pin", pin)
	t := newTable(o.Progress, pin.PrefixBits)
	sessions := t.drawSessions(o.Progress, o.Sessions)
	result := Result{
		Candidates: math.Round(10*float64(t.stored)/float64(int(1)<<pin.PrefixBits)) / 10, UploadShare: math.Round(1e3*float64(len(t.uploads))/float64(t.stored)) / 10,
		Who: map[string]Reader{}, WhoByTiming: map[int]fullscale.Named{},
	}
	for name, protocol := range map[string]lookup.Protocol{"apps": lookup.Protocol1, "gateways": lookup.Protocol5} {
		r := &recorder{Options: o, table: t, pin: pin, protocol: protocol}
		r.Log = o.Log.With("readers", name)
		if result.Who[name], err = r.run(ctx, sessions); err != nil {
			return Result{}, fmt.Errorf("%s: %w", name, err)
		}
	}
	o.Log.Info("simulating 69 billion hashes")
	result.simulate(o.Progress.World().Config.Seed, o.Sessions)
	return result, nil
}

func (r *Result) simulate(seed uint64, sessions int) {
	var simulating sync.WaitGroup
	who := make([]fullscale.Named, len(windows))
	for i, ms := range windows { // a trial's work grows with its window
		simulating.Go(func() {
			who[i] = fullscale.Who(fullscale.Usual, seed, time.Duration(ms)*time.Millisecond, max(sessions/max(2*ms, 20), 1))
		})
	}
	r.What = make([]fullscale.Fetched, len(models))
	for i, m := range models {
		simulating.Go(func() { r.What[i] = fullscale.What(m, seed) })
	}
	simulating.Wait()
	for i, ms := range windows {
		r.WhoByTiming[ms] = who[i]
	}
}

func (r *recorder) run(ctx context.Context, sessions [][]*session) (Reader, error) {
	r.Log.Info("recording", "lengths", lengths)
	if err := r.record(ctx, sessions); err != nil {
		return Reader{}, err
	}
	r.Log.Info("asking for every bucket, as the relay", "buckets", 1<<r.pin.PrefixBits)
	sizes, err := r.measureBuckets(ctx)
	if err != nil {
		return Reader{}, err
	}
	// A relay whose table is wrong would guess badly, and that would pass for privacy.
	for _, s := range slices.Concat(sessions...) {
		for _, x := range s.exchanges {
			if want := sizes[x.bucket]; x.responseSizes != want {
				return Reader{}, fmt.Errorf("bucket %d had the sizes %+v for a reader, and %+v for the relay", x.bucket, x.responseSizes, want)
			}
		}
	}
	r.Log.Info("guessing")
	return r.table.play(sessions, sizes), nil
}

// play takes the sessions of each length, and the response's sizes for each bucket.
func (t *table) play(sessions [][]*session, sizes []responseSizes) (result Reader) {
	nothing := t.observer(func(bucket) int { return 0 })
	prefixes := t.observer(func(b bucket) int { return int(b) })
	padded := t.observer(func(b bucket) int { return sizes[b].padded })
	unpadded := t.observer(func(b bucket) int { return sizes[b].unpadded })
	blind := nothing.guess([]int{0})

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
	singles, counts, commonest := sessions[0], map[int]int{}, 0
	for _, s := range singles {
		size := s.exchanges[0].padded
		if counts[size]++; counts[size] > counts[commonest] {
			commonest = size
		}
		result.Bytes += size
	}
	result.Usual, result.Bytes = percent(singles, func(s *session) bool { return s.exchanges[0].padded == commonest }), result.Bytes/len(singles)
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
