package catalog

import (
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/raftlog"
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
