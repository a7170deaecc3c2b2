package mesh

import (
	"bufio"
	"bytes"
	"io"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

var largeMessage = bytes.Repeat([]byte{loop.FollowProtocol}, 16<<20)

// trickle passes on one piece for each value of turns, and all once that is closed.
func trickle(to io.WriteCloser, from io.Reader, turns <-chan struct{}) {
	defer to.Close()
	for buf := make([]byte, 64<<10); ; {
		n, err := from.Read(buf)
		if err != nil {
			return
		}
		if n > 4<<10 { // The handshake and heartbeats pass.
			<-turns
		}
		if _, err := to.Write(buf[:n]); err != nil {
			return
		}
	}
}

// narrowWay returns an address that leads to a peer, and the channel that lets data pass in either direction.
func (c cluster) narrowWay(to *peer) (loop.Addr, chan<- struct{}) {
	proxy, turns := c.listen(), make(chan struct{})
	c.Cleanup(func() { proxy.Close(); close(turns) })
	go func() {
		for {
			in, err := proxy.Accept()
			if err != nil {
				return
			}
			out := must(c.dial(c.Context(), "tcp", string(to.addr)))
			go trickle(in, out, turns)
			go trickle(out, in, turns)
		}
	}()
	return loop.Addr(proxy.Addr().String()), turns
}

func TestAMessageIsMovingWhileItsBytesArrive(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		node, catalog := c.start(auth.Node), c.start(auth.Catalog)
		addr, turns := c.narrowWay(catalog)
		expect := func(when string, moving bool) {
			t.Helper()
			if synctest.Wait(); node.Progress(addr, loop.Bulk).Moving != moving || node.Progress(addr, loop.Control).Moving {
				t.Fatalf("%s, the progress is %+v", when, node.Progress(addr, loop.Bulk))
			}
		}
		node.Send(addr, loop.Bulk, follow(0))
		from := catalog.next(t).From
		time.Sleep(heartbeat)
		expect("after a heartbeat", false)
		catalog.Send(from, loop.Bulk, largeMessage)
		for range 20 {
			before := node.Progress(addr, loop.Bulk).Received
			turns <- struct{}{}
			time.Sleep(loop.StallLimit / 2)
			if expect("amid the reply", true); node.Progress(addr, loop.Bulk).Received <= before {
				t.Fatal("its bytes are not counted")
			}
		}
		time.Sleep(loop.StallLimit / 2)
		expect("once it stands still", false)
	})
}

func TestHangingUpStopsAReplyAndLosesNoLaterMessage(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		node, catalog := c.start(auth.Node), c.start(auth.Catalog)
		addr, turns := c.narrowWay(catalog)
		node.Send(addr, loop.Bulk, follow(0))
		first := catalog.next(t).From
		catalog.Send(first, loop.Bulk, largeMessage)
		turns <- struct{}{}
		node.HangUp(addr, loop.Bulk)
		node.Send(addr, loop.Bulk, follow(1))
		second := catalog.next(t).From
		catalog.Send(second, loop.Bulk, follow(2))
		if m := node.next(t); !bytes.Equal(m.Payload, follow(2)) || second == first || node.LastFailure() != nil {
			t.Fatalf("%d bytes came on %s, and the last failure is %v", len(m.Payload), second, node.LastFailure())
		}
		until(t, "the first connection has ended", func() bool { return value(catalog.metrics.connections) == 1 })
	})
}

func TestOnlyABacklogThatShrinksIsLeaving(t *testing.T) {
	for name, test := range map[string]struct {
		acknowledged uint64
		outstanding  int
		after        time.Duration
		moved        bool
	}{
		"a large message":                {2, 1 << 20, time.Second, true},
		"one that nobody takes":          {1, 1 << 20, time.Second, false},
		"small ones":                     {2, 1000, time.Second, false},
		"one that follows an old sample": {2, 1 << 20, time.Minute, false},
	} {
		var out outflow
		now := time.Now()
		out.note(now, 1, 1<<20)
		if out.note(now.Add(test.after), test.acknowledged, test.outstanding); out.movedAt.IsZero() == test.moved {
			t.Errorf("%s: it last moved at %v", name, out.movedAt)
		}
	}
}

func TestAReplyOutlastsAStall(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c := newCluster(t)
		catalog := c.start(auth.Catalog)
		conn := c.dialTLS(catalog, must(LoadCredential(c.dir, auth.Node)).TLS())
		defer conn.Close()
		out := bufio.NewWriter(conn)
		if writeFrame(out, follow(0)); out.Flush() != nil {
			t.Fatal("the request was not sent")
		}
		catalog.Send(catalog.next(t).From, loop.Bulk, largeMessage)
		time.Sleep(2 * silence)
		if reply, err := readFrame(conn, func() {}); err != nil || len(reply) != len(largeMessage) {
			t.Fatalf("the reply was lost: %v", err)
		}
	})
}
