package replica

import (
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/node/store/filestore"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A coldStore has more to cache until some time.
type coldStore struct {
	store.Store
	full func() bool
}

func (s coldStore) Cache() (bool, error) { return !s.full(), nil }

func TestAProcessIsWarmOnceItsCacheIsFilledOrAfterHalfAMinute(t *testing.T) {
	for _, takes := range []time.Duration{2 * time.Second, time.Hour} {
		w := world.New(1)
		t.Cleanup(w.Close)
		open := func(fs vfs.FS, dir string, log *slog.Logger) (store.Store, error) {
			s, err := filestore.Open(fs, dir, log)
			return coldStore{s, func() bool { return w.Now() > takes && w.Now() < takes+time.Second }}, err
		}
		p := w.Add("a", auth.Node, func(env loop.Env, fs vfs.FS, log *slog.Logger) (world.Program, error) {
			return Open(env, Config{Node: index.Node{Name: "a", Mesh: "a"}, Catalog: []loop.Addr{"leader"}, FS: fs, Dir: "node", OpenStore: open, Log: log})
		})
		p.Start()
		warm := func() bool { return p.Program().(*Replica).Warm() == nil }
		if w.RunUntil(min(takes, 30*time.Second)*9/10, warm) || !w.RunUntil(min(takes, 30*time.Second)/5, warm) {
			t.Errorf("with a cache that takes %v, at %v it is warm: %v", takes, w.Now(), warm())
		}
		if w.RunUntil(3*time.Second, func() bool { return !warm() }) {
			t.Error("it went cold again")
		}
	}
}
