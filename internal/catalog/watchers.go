package catalog

import (
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// A watcher waits for the next publication, so that it need not poll. The reply promises nothing.
type watcher struct {
	caller
	until time.Duration
}

func (l *leader) onAwaitPublication(from caller, body []byte) {
	if past := codec.Uint[index.Position](codec.NewReader(body)); past != l.state.Published || len(l.watchers) >= maxQueries {
		l.reply(from, control.Done, nil)
		return
	}
	l.watchers = append(l.watchers, watcher{from, l.env.Now() + control.MaxAwait})
}

// wakeWatchers replies to those who would wait until a time, or less.
func (l *leader) wakeWatchers(until time.Duration) {
	l.watchers = slices.DeleteFunc(l.watchers, func(w watcher) bool {
		if w.until <= until {
			l.reply(w.caller, control.Done, nil)
		}
		return w.until <= until
	})
}
