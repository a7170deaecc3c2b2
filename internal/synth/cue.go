package synth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"net/http"
	"time"

	"golang.org/x/sync/errgroup"
)

const (
	cuePath = "/lab/v1/play"
	// settleTimeout is how long the end of a stream may take to be acknowledged.
	settleTimeout = time.Minute
)

// An Ingestion is what the index took in during one phase.
type Ingestion struct {
	Start        int64   `json:"start"` // Unix time
	Seconds      float64 `json:"seconds"`
	Offered      uint64  `json:"offered"`
	Acknowledged uint64  `json:"acknowledged"`
	Rate         uint64  `json:"hashes_per_second"`
	P50          int64   `json:"acknowledge_p50_ms"`
	P99          int64   `json:"acknowledge_p99_ms"`
	Longest      int64   `json:"acknowledge_max_ms"`
	// Overdue counts the hashes of a stream that should have been acknowledged by its end, and were not.
	Overdue uint64 `json:"overdue"`
}

// Measure returns a function that says what has been ingested since.
func (s *Publishers) Measure() func() Ingestion {
	began, before := time.Now(), s.Stats()
	return func() Ingestion { return ingestion(began, s.Stats().Since(before)) }
}

func ingestion(began time.Time, since Stats) Ingestion {
	seconds := time.Since(began).Seconds()
	return Ingestion{
		began.Unix(), seconds, since.Offered, since.Acknowledged, uint64(float64(since.Acknowledged) / seconds),
		since.Delay(0.5).Milliseconds(), since.Delay(0.99).Milliseconds(), since.Delay(1).Milliseconds(), 0,
	}
}

// PlayStream continues the stream for a time. It returns what was ingested
// within that time, once the rest is acknowledged too.
func (s *Publishers) PlayStream(ctx context.Context, rate float64, duration time.Duration) (Ingestion, error) {
	stream, sofar := s.progress.world.Stream, s.Measure()
	playing, stop := context.WithTimeout(ctx, duration)
	defer stop()
	if rate > 0 && s.Play(playing, stream, rate) == nil {
		return Ingestion{}, errors.New("the stream ran out: give a larger --stream")
	}
	<-playing.Done()
	result := sofar()
	result.Overdue = s.Overdue(rate)
	settling, stop := context.WithTimeout(ctx, settleTimeout)
	defer stop()
	return result, s.Wait(settling, s.Released(stream))
}

// playLaterUploads has the uploaders of all parts share a rate of advertisements for a time. It returns once this part's are
// acknowledged. The delays are of those alone, but the hashes count whatever else was played meanwhile.
func (s *Publishers) playLaterUploads(ctx context.Context, rate float64, duration time.Duration) (Ingestion, error) {
	w := s.progress.world
	if len(w.Uploaders) == 0 || !(rate > 0) {
		return Ingestion{}, errors.New("the script uploads needs a rate, and providers with --uploads and --later-uploads")
	}
	began, before := time.Now(), s.Stats()
	playing, stop := context.WithTimeout(ctx, duration)
	defer stop()
	var group errgroup.Group
	for _, p := range w.Uploaders {
		if !s.options.Part.has(p) {
			continue
		}
		group.Go(func() error {
			if _, err := s.PlayUploads(playing, p, rate/float64(len(w.Uploaders))); err == nil {
				return errors.New("the uploads ran out: give a larger --later-uploads")
			}
			settling, stop := context.WithTimeout(ctx, settleTimeout)
			defer stop()
			return s.Wait(settling, Script{p.Ad(max(s.releasedOf(p)-1, 0))})
		})
	}
	err := group.Wait()
	since := s.Stats().Since(before)
	since.Acks = since.Of(w.Uploaders...).Acks
	return ingestion(began, since), err
}

// A Cue has publishers in other processes play a script.
type Cue struct {
	// Script is stream, uploads, huge, huge-removal or replay.
	Script string `json:"script"`
	// Rate and Duration are for the stream, in hashes, and for uploads, in advertisements. The other scripts are announced at once.
	Rate     float64       `json:"rate"`
	Duration time.Duration `json:"duration"`
	// Until is the share of another script that must be acknowledged for the cue to end.
	Until float64 `json:"until"`
}

// Send gives the cue to each part of the publishers, and returns what each saw ingested.
func (c Cue) Send(ctx context.Context, urls []string) ([]Ingestion, error) {
	results := make([]Ingestion, len(urls))
	group, ctx := errgroup.WithContext(ctx)
	for i, url := range urls {
		group.Go(func() error {
			return call(ctx, http.DefaultClient, http.MethodPost, url+cuePath, must(json.Marshal(c)), &results[i])
		})
	}
	return results, group.Wait()
}

func (s *Publishers) serveCue(w http.ResponseWriter, r *http.Request) {
	var cue Cue
	var result Ingestion
	err := json.NewDecoder(http.MaxBytesReader(w, r.Body, maxReportSize)).Decode(&cue)
	if err == nil {
		result, err = s.obey(r.Context(), cue)
	}
	if err != nil {
		http.Error(w, err.Error(), http.StatusBadRequest)
		return
	}
	w.Header().Set("Content-Type", "application/json")
	_ = json.NewEncoder(w).Encode(result) // whoever left does not want it
}

func (s *Publishers) obey(ctx context.Context, cue Cue) (Ingestion, error) {
	switch cue.Script {
	case "stream":
		return s.PlayStream(ctx, cue.Rate, cue.Duration)
	case "uploads":
		return s.playLaterUploads(ctx, cue.Rate, cue.Duration)
	}
	w := s.progress.world
	script := map[string]Script{"huge": w.Huge, "huge-removal": w.HugeRemoval, "replay": w.Replay}[cue.Script]
	if len(script) == 0 {
		return Ingestion{}, fmt.Errorf("no script %s: there is stream, with --later-uploads also uploads, with --huge also huge and huge-removal, and with --replay also replay", cue.Script)
	}
	if cue.Until <= 0 || cue.Until > 1 {
		return Ingestion{}, errors.New("the share to wait for must be above 0 and at most 1")
	}
	if err := s.Prepare(ctx, script); err != nil {
		return Ingestion{}, err
	}
	sofar := s.Measure()
	s.Announce(script)
	err := s.Wait(ctx, script[:int(cue.Until*float64(len(script)))])
	return sofar(), err
}
