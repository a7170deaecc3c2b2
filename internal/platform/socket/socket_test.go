package socket

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net"
	"runtime"
	"sync/atomic"
	"testing"
	"time"
)

func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}

type owner struct {
	kept atomic.Int64
	age  time.Duration
}

func (o *owner) Received(arrived, now time.Time, _ bool) { o.age = now.Sub(arrived) }
func (o *owner) Backlogged(bytes int)                    { o.kept.Add(int64(bytes)) }
func (o *owner) Drained(bytes int)                       { o.kept.Add(-int64(bytes)) }

func connect(t *testing.T) (c *Conn, o *owner, peer net.Conn) {
	l := must(net.Listen("tcp", "127.0.0.1:0"))
	defer l.Close()
	peer = must(net.Dial("tcp", l.Addr().String()))
	c, o = New(must(l.Accept())), new(owner)
	c.Adopt(o)
	t.Cleanup(func() {
		peer.Close()
		c.Abort()
		if c.Wait(); o.kept.Load() != 0 {
			t.Errorf("%d bytes are still counted", o.kept.Load())
		}
	})
	return c, o, peer
}

func TestWritesOfAnySizeArriveInOrderBeforeTheEnd(t *testing.T) {
	sent, random := make([]byte, 16<<20), rand.New(rand.NewPCG(1, 2))
	must(rand.NewChaCha8([32]byte{}).Read(sent))
	c, _, peer := connect(t)
	got := make(chan []byte)
	for rest, reading := sent, false; len(rest) > 0; {
		gathers := random.IntN(2) == 0
		if gathers {
			c.Gather()
		}
		for range 4 {
			rest = rest[must(c.Write(rest[:min(len(rest), random.IntN(1<<random.IntN(21)))])):]
		}
		if gathers {
			c.Flush()
		}
		if !reading && len(rest) < len(sent)*3/4 { // so that there is a backlog, which later runs out
			reading = true
			go func() { got <- must(io.ReadAll(peer)) }()
		}
	}
	c.CloseWhenSent()
	if !bytes.Equal(<-got, sent) {
		t.Error("the peer got other bytes")
	}
}

func TestTheKernelTakesLittleForAPeerThatDoesNotRead(t *testing.T) {
	const size = 8 << 20
	c, o, _ := connect(t)
	for range size >> 14 {
		must(c.Write(make([]byte, 1<<14)))
	}
	time.Sleep(20 * time.Millisecond) // in which it could only take more
	if taken := size - o.kept.Load(); runtime.GOOS == "linux" && taken > 512<<10 {
		t.Errorf("it took %d bytes", taken)
	}
}

func TestWritesFailOnceThePeerHasGone(t *testing.T) {
	c, _, peer := connect(t)
	must(c.Write(make([]byte, 8<<20)))
	peer.Close()
	if _, err := c.Read(make([]byte, 1)); err == nil {
		t.Fatal("a read succeeds")
	}
	c.drainer.Wait()
	if _, err := c.Write([]byte("a")); err == nil {
		t.Error("a write succeeds")
	}
}

func TestAReadTellsHowLongItsBytesWaited(t *testing.T) {
	if runtime.GOOS != "linux" {
		t.Skip("only Linux is asked")
	}
	c, o, peer := connect(t)
	const wait = 20 * time.Millisecond
	// The kernel begins to stamp packets a moment after the first socket asks.
	for tries := 0; o.age < wait; tries++ {
		began := time.Now()
		must(peer.Write([]byte("a")))
		time.Sleep(wait)
		if must(c.Read(make([]byte, 9))); o.age > time.Since(began) || tries == 100 {
			t.Fatalf("the byte is said to have waited %s", o.age)
		}
	}
}
