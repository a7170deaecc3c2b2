package dial

import (
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"sync"
	"syscall"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
)

// A nameServer gives every name the same IPv4 addresses, or says that there is no such name.
type nameServer struct {
	mu    sync.Mutex
	addrs []string
	// silence, unless it is nil, holds back all answers until it is closed.
	silence chan struct{}
	failing bool
}

func (s *nameServer) set(change func()) {
	s.mu.Lock()
	defer s.mu.Unlock()
	change()
}

// fallSilent returns what ends that.
func (s *nameServer) fallSilent(t *testing.T) (speak func()) {
	silence := make(chan struct{})
	s.set(func() { s.silence = silence })
	speak = sync.OnceFunc(func() { close(silence) })
	t.Cleanup(speak)
	return speak
}

func (s *nameServer) serve(conn net.Conn) {
	defer conn.Close()
	var size uint16
	var m dnsmessage.Message
	if binary.Read(conn, binary.BigEndian, &size) != nil {
		return
	}
	packet := make([]byte, size)
	if _, err := io.ReadFull(conn, packet); err != nil || m.Unpack(packet) != nil {
		return
	}
	var silence chan struct{}
	if s.set(func() { silence = s.silence }); silence != nil {
		<-silence
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	m.Response, m.RecursionAvailable, m.Additionals = true, true, nil
	switch q := m.Questions[0]; {
	case s.failing:
		m.RCode = dnsmessage.RCodeServerFailure
	case len(s.addrs) == 0:
		m.RCode = dnsmessage.RCodeNameError
	case q.Type == dnsmessage.TypeA:
		for _, addr := range s.addrs {
			header := dnsmessage.ResourceHeader{Name: q.Name, Class: q.Class}
			m.Answers = append(m.Answers, dnsmessage.Resource{Header: header, Body: &dnsmessage.AResource{A: netip.MustParseAddr(addr).As4()}})
		}
	}
	packet, _ = m.Pack()
	_, _ = conn.Write(append(binary.BigEndian.AppendUint16(nil, uint16(len(packet))), packet...))
}

type fixture struct {
	*testing.T
	*nameServer
	Dialer
	port int
}

// newFixture has 127.0.0.1 take connections, and gives that address to every name.
func newFixture(t *testing.T) *fixture {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { listener.Close() })
	f := &fixture{T: t, nameServer: &nameServer{addrs: []string{"127.0.0.1"}}, port: listener.Addr().(*net.TCPAddr).Port}
	f.Resolver = &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		client, server := net.Pipe()
		go f.serve(server)
		return client, nil
	}}
	return f
}

func (f *fixture) dial(limit time.Duration) error {
	ctx, cancel := context.WithTimeout(f.Context(), limit)
	defer cancel()
	conn, err := f.DialContext(ctx, "tcp", fmt.Sprintf("member.example.:%d", f.port))
	if err == nil {
		conn.Close()
	}
	return err
}

func (f *fixture) expectConnection() {
	f.Helper()
	if err := f.dial(3 * time.Second); err != nil { // less than a resolver waits for one server
		f.Fatal(err)
	}
}

func TestALookUpThatOutlastsItsDialServesTheNext(t *testing.T) {
	f := newFixture(t)
	speak := f.fallSilent(t)
	if timeout, ok := errors.AsType[net.Error](f.dial(10 * time.Millisecond)); !ok || !timeout.Timeout() {
		t.Fatalf("without an answer a dial ends with %v", timeout)
	}
	_, answered, _ := f.ask("member.example.")
	speak()
	<-answered
	f.fallSilent(t)
	f.expectConnection()
}

func TestACommandWaitsForANameOnlyIfItHasNoOtherAddress(t *testing.T) {
	f := newFixture(t)
	speak := f.fallSilent(t)
	if AwaitAny(t.Context(), &f.Dialer, []string{"member.example.:1", "127.0.0.1:1"}); f.dial(10*time.Millisecond) == nil {
		t.Fatal("the name has an answer")
	}
	time.AfterFunc(10*time.Millisecond, speak)
	AwaitAny(t.Context(), &f.Dialer, []string{"member.example.:1"})
	f.fallSilent(t)
	f.expectConnection()
}

func TestOnlyAnotherAnswerReplacesTheLast(t *testing.T) {
	f := newFixture(t)
	f.expectConnection()
	f.set(func() { f.failing = true })
	f.expectConnection()
	f.set(func() { f.failing, f.addrs = false, nil })
	for range 2 { // the first may be impatient on a busy machine
		_, answered, _ := f.ask("member.example.")
		<-answered
	}
	if failure, ok := errors.AsType[*net.DNSError](f.dial(time.Minute)); !ok || !failure.IsNotFound {
		t.Fatalf("a name that is gone gives %v", failure)
	}
}

func TestAnOldAnswerIsNotUsed(t *testing.T) {
	f := newFixture(t)
	f.expectConnection()
	f.names["member.example."].answeredAt = time.Now().Add(-keepFor - time.Second)
	if f.fallSilent(t); f.dial(2*patience) == nil {
		t.Fatal("it has connected")
	}
}

func TestAddressesThatFailOrHangArePassedOverAndAllAreGuarded(t *testing.T) {
	f := newFixture(t)
	f.addrs = []string{"127.0.0.2", "127.0.0.3", "127.0.0.1"}
	forbidden := errors.New("forbidden")
	f.ControlContext = func(ctx context.Context, _, address string, _ syscall.RawConn) error {
		switch netip.MustParseAddrPort(address).Addr().String() {
		case "127.0.0.2":
			return forbidden
		case "127.0.0.3":
			<-ctx.Done()
			return ctx.Err()
		}
		return nil
	}
	f.expectConnection()
	f.ControlContext = func(context.Context, string, string, syscall.RawConn) error { return forbidden }
	if err := f.dial(time.Minute); !errors.Is(err, forbidden) {
		t.Fatalf("with every address forbidden, a dial ends with %v", err)
	}
}

func TestTheNamesAreBounded(t *testing.T) {
	f := newFixture(t)
	for i := range maxNames + 10 {
		_, answered, _ := f.ask(fmt.Sprintf("n%d.example.", i))
		<-answered
	}
	if len(f.names) != maxNames {
		t.Fatalf("it keeps %d names", len(f.names))
	}
}
