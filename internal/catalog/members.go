package catalog

import (
	"errors"
	"fmt"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/raftlog"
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
