package control

import (
	"errors"
	"fmt"
	"log/slog"
	"testing"
	"time"

	"github.com/cockroachdb/pebble/v2/vfs"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/sim/world"
)

const tableSize = 4 << 20

// A pagingLeader serves a table of tableSize bytes, each of which is the number of its state, over one link.
type pagingLeader struct {
	env loop.Env
	// released makes it a leader of release 7273c2bc, to which each request comes by a new way: every first request fixes another state.
	released bool
	// firstDelay is added to the time of each reply with a first page. Only one of them can time out.
	firstDelay     time.Duration
	delay          time.Duration
	bytesPerSecond int
	state          TableState
	busyUntil      time.Duration
	sent           int
}

func (l *pagingLeader) Close() error { return nil }

func (l *pagingLeader) Receive(m loop.Message) {
	request, _ := ParseFrame(m.Payload)
	reply, delay := Frame{Kind: Done, ID: request.ID}, time.Duration(0)
	switch q, _ := DecodePageRequest(request.Body); {
	case request.Kind != Backup:
	case l.released && q.Size > 0:
		reply.Kind, reply.Body = Refused, []byte("the request is malformed")
	default:
		if l.released && q.First == nil {
			l.state.Applied++
		}
		start, size := codec.NewReader(q.First).Uint64(), q.Size
		if l.released {
			size = 1 << 20
		}
		page := Page{State: l.state, Pairs: make([]byte, min(size, tableSize-start))}
		for i := range page.Pairs {
			page.Pairs[i] = byte(l.state.Applied)
		}
		if start+size < tableSize {
			page.Next = codec.AppendUint(nil, start+size)
		}
		if reply.Body = q.EncodeReply(page); q.First == nil {
			delay, l.firstDelay = l.firstDelay, l.firstDelay%CallTimeout
		}
	}
	l.sent += len(reply.Body)
	l.busyUntil = max(l.busyUntil, l.env.Now()) + time.Duration(len(reply.Body))*time.Second/time.Duration(l.bytesPerSecond)
	l.env.After(l.busyUntil-l.env.Now()+delay+l.delay, func() { l.env.Send(m.From, loop.Control, reply.Payload()) })
}

type pagingClient struct{ *Client }

func (pagingClient) Close() error { return nil }

// readTable returns how many bytes of each state it has read. between is called after each page.
func readTable(t *testing.T, l *pagingLeader, between func(read int)) (states map[byte]int, err error) {
	w := world.New(1)
	defer w.Close()
	var pages *Pages
	w.Add("leader", auth.Catalog, func(env loop.Env, _ vfs.FS, _ *slog.Logger) (world.Program, error) {
		l.env = env
		return l, nil
	}).Start()
	w.Add("operator", auth.Admin, func(env loop.Env, _ vfs.FS, _ *slog.Logger) (world.Program, error) {
		c := NewClient(env, []loop.Addr{"leader"})
		pages = c.Pages()
		return pagingClient{c}, nil
	}).Start()
	w.Run(time.Second)
	states = map[byte]int{}
	for page, read := (Page{}), 0; read == 0 || page.Next != nil; between(read) {
		ended := false
		pages.Read(page.Next, func(p Page, e error) { page, err, ended = p, e, true })
		if !w.RunUntil(time.Minute, func() bool { return ended }) {
			t.Fatal("a page has not ended")
		}
		if err != nil {
			return states, err
		}
		states[page.Pairs[0]] += len(page.Pairs)
		read += len(page.Pairs)
	}
	return states, nil
}

func TestAPageOfAnotherStateIsRefused(t *testing.T) {
	for _, other := range []TableState{{Epoch: 1, Applied: 8}, {Epoch: 2, Applied: 7}} {
		l := &pagingLeader{bytesPerSecond: 1 << 30, state: TableState{1, 7}}
		if states, err := readTable(t, l, func(int) { l.state = other }); !errors.Is(err, errOtherState) {
			t.Errorf("with %+v it has read %v, and ended with %v", other, states, err)
		}
	}
}

func TestPagesOfAReleasedLeaderAreOneStateHoweverLateTheFirstIs(t *testing.T) {
	for _, late := range []time.Duration{0, 1500 * time.Millisecond, 3 * time.Second, 9 * time.Second} {
		l := &pagingLeader{released: true, bytesPerSecond: 1 << 30, firstDelay: late}
		if states, err := readTable(t, l, func(int) {}); err != nil || len(states) != 1 {
			t.Errorf("with a first page that is %v late it has read %v, and ended with %v", late, states, err)
		}
	}
}

func TestPagesFitASlowLink(t *testing.T) {
	for _, c := range []struct{ first, later int }{{32 << 10, 32 << 10}, {256 << 10, 256 << 10}, {1 << 20, 1 << 20}, {1 << 30, 100 << 10}} {
		t.Run(fmt.Sprint(c), func(t *testing.T) {
			l := &pagingLeader{bytesPerSecond: c.first}
			states, err := readTable(t, l, func(read int) {
				if read > tableSize/4 {
					l.bytesPerSecond = c.later
				}
			})
			if err != nil || states[0] != tableSize || l.sent > tableSize*5/4+tableSize/100 {
				t.Errorf("it has read %v of %d bytes that were sent, and ended with %v", states, l.sent, err)
			}
		})
	}
}

func TestPagesGrowAgainAfterTheRoundTripHasRisen(t *testing.T) {
	l, pages := &pagingLeader{bytesPerSecond: 1 << 30}, 0
	if _, err := readTable(t, l, func(int) { l.delay, pages = 300*time.Millisecond, pages+1 }); err != nil || pages > 20 {
		t.Errorf("it took %d pages, and ended with %v", pages, err)
	}
}
