package site

import (
	"context"
	"errors"
	"math"
	"math/rand/v2"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/lab/load"
)

func TestHosts(t *testing.T) {
	for text, want := range map[string]string{
		"h[9-11],x":          "h9,h10,h11,x",
		"h[08-10].example,":  "h08.example,h09.example,h10.example",
		"10.0.0.[1-2]":       "10.0.0.1,10.0.0.2",
		"":                   "",
		"h[2-1]":             "must rise",
		"h[0-99999999]":      "at most",
		"h[1-3],h2":          "twice",
		"h[1-2":              "neither",
		"https://h1.example": "neither",
	} {
		var h Hosts
		if err := h.Set(text); err == nil && h.String() != want || err != nil && (want == "" || !strings.Contains(err.Error(), want)) {
			t.Errorf("%q gives %q, %v; want %q", text, &h, err, want)
		}
	}
}

func TestSharesAddUp(t *testing.T) {
	s := Site{Nodes: Hosts{"n1", "n2", "n3"}, Fronts: Hosts{"f"}, Relays: Hosts{"r"}, Gateways: Hosts{"a", "b", "c"}, Apps: Hosts{"c", "d"}}
	r := Reading{
		Schedule: load.Schedule{Start: time.Now().Add(time.Hour), Rates: []float64{1}, Duration: 1},
		Reader:   load.ReaderOptions{Gateways: 32, Apps: 101, AppShare: 0.2}, ThroughFronts: 1, Relayed: 1,
	}
	got := map[string]float64{}
	for _, s.Host = range []string{"a", "b", "c", "d", "n1"} {
		kinds, shares, err := s.shares(r)
		if err != nil {
			t.Fatal(err)
		}
		for i, kind := range kinds {
			got[kind] += shares[i].Share
		}
	}
	for kind, want := range map[string]float64{"gateways_through_fronts": 0.8 * 10 / 32, "gateways": 0.8 * 22 / 32, "apps_relayed": 0.2 * 50 / 101, "apps": 0.2 * 51 / 101} {
		if math.Abs(got[kind]-want) > 1e-9 {
			t.Errorf("%s have %v of the rate, want %v", kind, got[kind], want)
		}
	}
}

// Latencies here spread from 1 ms to over 100, which fills more of a histogram than a run that holds.
func TestARecordIsSmallAndAMissingOneShows(t *testing.T) {
	const rate, seconds = 6250, 10
	var record load.Record
	synctest.Test(t, func(*testing.T) {
		record = load.Run(context.Background(), load.Plan{Rate: rate, Duration: seconds * time.Second}, func(*load.Lane) load.Lookup {
			rng := rand.New(rand.NewPCG(1, 2))
			return func(_ time.Time, done func(error)) {
				time.AfterFunc(time.Duration(3e6*math.Exp(rng.NormFloat64())), func() { done(nil) })
			}
		}).Record()
	})
	dir := t.TempDir()
	path := filepath.Join(dir, "a"+recordSuffix)
	written := writeRecord(path, []step{{Host: "a", Start: record.Start, Rate: 2 * rate, Readers: map[string]load.Record{"gateways": record}}})
	info, err := os.Stat(path)
	if err := errors.Join(written, err); err != nil {
		t.Fatal(err)
	}
	if all := info.Size() * 100 * 600 / seconds; all > 60e6 {
		t.Errorf("ten minutes of 100 readers would take %d bytes", all)
	}
	reports, err := Sum([]string{dir, dir})
	if err != nil {
		t.Fatal(err)
	}
	if why, _ := reports[0]["not_held"].(string); !strings.Contains(why, "6250 of 12500") {
		t.Errorf("half of the readers are missing, and the report is %v", reports[0])
	}
}
