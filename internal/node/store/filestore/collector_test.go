package filestore

import (
	"errors"
	"log/slog"
	"reflect"
	"runtime"
	"sync/atomic"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/storetest"
	"github.com/hushdex/hushdex/internal/platform/diskio"
)

func TestOneCallFetchesFromTwoStoresAndEachFetchComesBackOnce(t *testing.T) {
	var collector store.Collector
	var views []store.View
	var fetches []*store.Fetch
	scan := func(v store.View, f *store.Fetch) ([]store.Match, error) {
		buf := store.Buffer{Fetch: f}
		_, err := v.Scan(index.Everything.Range(), store.Limit{Matches: 1, Skipped: 1000}, &buf)
		return buf.Matches, err
	}
	for range 2 {
		s, err := sizes{piece: 4 << 10, unsavedLimit: 32 << 10, filterWords: 40}.open(diskio.Disk, t.TempDir(), slog.New(slog.DiscardHandler))
		must(t, err)
		must(t, errors.Join(s.Apply(uniform(1, 500*(1+len(views)))), s.Flush()))
		v, f := s.View(), &store.Fetch{Collector: &collector}
		t.Cleanup(func() { f.Release(); v.Release(); must(t, s.Close()) })
		if _, err := scan(v, f); !errors.Is(err, store.ErrNotFetched) {
			t.Fatalf("a cold scan gave %v", err)
		}
		views, fetches = append(views, v), append(fetches, f)
	}
	var back atomic.Int64
	views[0].Fetch(fetches, func(done []*store.Fetch) { back.Add(int64(len(done))) }) // where the disk has no direct reads
	for ; back.Load() < 2 || collector.Pending(); runtime.Gosched() {
		back.Add(int64(len(collector.Collect(nil))))
	}
	for i, v := range views {
		fetches[i].Collector = nil
		want, _ := scan(v, nil)
		var got []store.Match
		err := storetest.Fetching(v, fetches[i], func() (err error) { got, err = scan(v, fetches[i]); return err })
		if waiting := v.(*view).store.Activity().Waiting; err != nil || len(want) == 0 || !reflect.DeepEqual(got, want) || waiting != 0 || back.Load() != 2 {
			t.Errorf("store %d gave %v, error %v, with %d reads under way and %d fetches back", i, got, err, waiting, back.Load())
		}
	}
}
