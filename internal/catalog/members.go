package catalog

import (
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/catalog/raftlog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// HandOver asks another member to lead, if this one does, and calls done once one has or a second has passed.
func (c *Catalog) HandOver(done func()) {
	deadline := c.env.Now()
	if c.member.HandOver() {
		deadline += time.Second
	}
	var check func()
	check = func() {
		// Until the next leader has won, it may need this member's vote.
		if leader := c.member.Leader(); c.env.Now() < deadline && (leader == "" || leader == c.cfg.Self) {
			c.env.After(10*time.Millisecond, check)
			return
		}
		done()
	}
	check()
}

func (l *leader) changeMembers(from caller, order control.Order) {
	l.member.Replace(order.RemoveMember, order.AddMember, func(err error) {
		switch {
		case errors.Is(err, raftlog.ErrNotLeader):
			l.reply(from, control.Unavailable, nil)
		case err != nil:
			l.refuse(from, err.Error())
		default:
			l.replyJSON(from, fmt.Sprint("the catalog's members are ", l.member.Status().Members))
		}
	})
}

func (l *leader) onOpen(from caller) {
	if at, ok := l.propose(recordOf(kindOpening)); ok {
		l.replyWhenApplied(from, at, "the index is open for lookups")
	} else {
		l.reply(from, control.Unavailable, nil)
	}
}

func (l *leader) onBackup(from caller, body []byte) {
	r := codec.NewReader(body)
	id, first := r.Uint64(), r.Bytes()
	if r.Close() != nil {
		l.refuse(from, "the request is malformed")
		return
	}
	l.member.ReadSnapshot(from.addr, id, first, func(pairs, next []byte, err error) {
		if err != nil {
			l.refuse(from, err.Error())
			return
		}
		l.reply(from, control.Done, append(codec.AppendBytes(nil, next), pairs...))
	})
}

// Restore makes a member's folder from a backup. With forget nil, the catalog is
// exactly as it was, and suits only nodes that have not moved on since. Otherwise
// it founds a new cluster for empty nodes, and forget must make the ledger start over.
// That cluster is closed, since it would deny content that was acknowledged.
func Restore(fs vfs.FS, dir string, backup io.Reader, forget func(table.Writer) error) error {
	return raftlog.Restore(fs, dir, backup, func(t table.Writer) error {
		if forget == nil {
			return nil
		}
		space := []byte{table.CatalogSpace}
		lastMap, hadMap := t.Get(mapKey)
		lastMap = slices.Clone(lastMap)
		t.DeleteRange(space, table.PrefixEnd(space))
		if hadMap {
			t.Set(mapKey, lastMap) // only for its Oblivious HTTP keys, which readers have pinned
		}
		t.Set(stateKey, (&state{Closed: true}).encode())
		return forget(t)
	})
}
