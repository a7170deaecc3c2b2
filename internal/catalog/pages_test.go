package catalog

import (
	"bytes"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/sim/world"
)

// A route is one of the ways by which an operator's requests reach the leader.
type route struct {
	reply *control.Frame
}

func (r *route) Close() error { return nil }

func (r *route) Receive(m loop.Message) {
	reply, _ := control.ParseFrame(m.Payload)
	r.reply = &reply
}

// The requests are those of release 7273c2bc, whose program cannot tell the states apart.
func TestABackupIsOneStateByWhateverRouteItsRequestsCome(t *testing.T) {
	s := newStage(t)
	leader, _ := s.leader()
	page := func(by loop.Addr, first []byte) []byte {
		r := new(route)
		s.w.Add(by, auth.Admin, func(env loop.Env, _ vfs.FS, _ *slog.Logger) (world.Program, error) {
			request := control.Frame{Kind: control.Backup, ID: 1, Body: codec.AppendBytes(codec.AppendUint(nil, uint64(77)), first)}
			env.Post(func() { env.Send(leader.Addr, loop.Control, request.Payload()) })
			return r, nil
		}).Start()
		s.within(time.Second, "a page has come", func() bool { return r.reply != nil })
		if r.reply.Kind != control.Done {
			t.Fatalf("the request by %s is refused: %s", by, r.reply.Body)
		}
		s.within(time.Second, "a step is published", s.commit())
		s.w.Run(control.CallTimeout + time.Second)
		return r.reply.Body
	}
	first := page("directly", nil)
	if !bytes.Equal(page("a follower", nil), first) || !bytes.Equal(page("the other follower", []byte{0}), first) {
		t.Fatal("the routes have different states")
	}
}
