package poll

import (
	"bytes"
	"errors"
	"io"
	"net"
	"testing"
	"time"
)

func must(t *testing.T, err error) {
	t.Helper()
	if err != nil {
		t.Fatal(err)
	}
}

// parkedPair returns a socket in a poller of its own, and its other end.
func parkedPair(t *testing.T) (*Poller[*Socket], *Socket, net.Conn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	must(t, err)
	defer listener.Close()
	far, err := net.Dial("tcp", listener.Addr().String())
	must(t, err)
	near, err := listener.Accept()
	must(t, err)
	p, err := New[*Socket]()
	must(t, err)
	s := new(Socket)
	s.Wrap(near)
	must(t, errors.Join(s.Park(), p.Add(s, s)))
	t.Cleanup(func() {
		if s.stream == nil {
			s.Unpark()
		}
		s.Close()
		far.Close()
		p.Close()
	})
	return p, s, far
}

// next waits without a deadline, so a lost wake-up hangs the test.
func next(p *Poller[*Socket]) (ended bool) {
	for {
		for _, ended := range p.Ready {
			return ended
		}
		p.Wait(time.Time{})
	}
}

func TestNoBytesAreMissedAmongWakesAndYields(t *testing.T) {
	p, s, far := parkedPair(t)
	go func() {
		for b := make([]byte, 1); ; {
			if _, err := far.Read(b); err != nil {
				return
			}
			if b[0]%2 == 0 {
				p.Wake()
			}
			_, _ = far.Write(b) // the next read fails too
		}
	}()
	for i := range 3000 {
		_, err := s.Write([]byte{byte(i)})
		must(t, err)
		if i%3 == 0 {
			p.Yield()
		}
		next(p)
		if got, err := io.ReadAll(s); !bytes.Equal(got, []byte{byte(i)}) || !errors.Is(err, ErrNotReady) {
			t.Fatalf("round %d: read %x, and then %v", i, got, err)
		}
	}
}

func TestAWaitEndsWhenWokenOrInTime(t *testing.T) {
	p, _, _ := parkedPair(t)
	for range 1000 {
		woke := make(chan struct{})
		go func() { p.Wake(); close(woke) }()
		p.Wait(time.Time{})
		<-woke
		p.woken.Store(false)
	}
	until := time.Now().Add(5 * time.Millisecond)
	if p.Wait(until); time.Now().Before(until) {
		t.Error("a wait ended for no reason")
	}
}

func TestWhatTheKernelDidNotTakeIsSentInOrder(t *testing.T) {
	p, s, far := parkedPair(t)
	var sent []byte
	for i := 0; s.Unsent() < 1<<20; i++ {
		piece := bytes.Repeat([]byte{byte(i)}, 100_000)
		if n, err := s.Write(piece); n != len(piece) || err != nil {
			t.Fatal(n, err)
		}
		sent = append(sent, piece...)
	}
	p.Remove(s)
	s.Unpark()
	flushed := make(chan error)
	go func() { flushed <- errors.Join(s.Flush(), s.Close()) }()
	got, err := io.ReadAll(far)
	must(t, errors.Join(err, <-flushed))
	if !bytes.Equal(got, sent) {
		t.Errorf("the %d bytes that came are not the %d that were written", len(got), len(sent))
	}
}

func TestClosingEitherEndIsReported(t *testing.T) {
	for _, closeNear := range []bool{false, true} {
		p, s, closed := parkedPair(t)
		if closeNear {
			closed = s
		}
		must(t, closed.Close())
		if !next(p) {
			t.Errorf("near %v: the socket was reported as sound", closeNear)
		}
		p.Remove(s)
		s.Unpark()
		if _, err := s.Read(make([]byte, 1)); err == nil || p.Len() != 0 {
			t.Errorf("near %v: read said %v, and %d are watched", closeNear, err, p.Len())
		}
	}
}

func TestATimeoutAfterUnparkingIsTemporary(t *testing.T) {
	p, s, _ := parkedPair(t)
	p.Remove(s)
	s.Unpark()
	must(t, s.SetReadDeadline(time.Now()))
	_, err := s.Read(make([]byte, 1))
	if e, ok := err.(interface{ Temporary() bool }); !ok || !e.Temporary() {
		t.Errorf("crypto/tls would give the connection up after %v", err)
	}
}
