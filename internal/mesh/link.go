package mesh

import (
	"bufio"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/loop"
)

const (
	headerSize = 4
	// recordSize is the most that one TLS record holds.
	recordSize = 16 << 10
	// queueOverhead is what a waiting message costs besides its bytes, so that tiny ones are bounded too.
	queueOverhead = 64
)

var errIdle = errors.New("idle")

// A link is the messages that wait for one route, and whatever connection carries them now.
type link struct {
	mesh  *Mesh
	route route
	wake  chan struct{} // signalled when the queue grows

	// Guarded by mesh.mu.
	queue  [][]byte
	queued int

	heard atomic.Bool // a message has arrived since the writer last looked
}

// push needs mesh.mu.
func (l *link) push(payload []byte) {
	size := len(payload) + queueOverhead
	if l.queued+size > maxQueued {
		l.mesh.metrics.full.Inc()
		return
	}
	l.queue, l.queued = append(l.queue, payload), l.queued+size
	l.mesh.metrics.queued.Add(float64(size))
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// take empties the queue, which goes on in spare.
func (l *link) take(spare [][]byte) [][]byte {
	l.mesh.mu.Lock()
	defer l.mesh.mu.Unlock()
	taken := l.queue
	l.mesh.metrics.queued.Sub(float64(l.queued))
	l.queue, l.queued = spare[:0], 0
	return taken
}

func (l *link) discard() { l.mesh.metrics.unreachable.Add(float64(len(l.take(nil)))) }

// serve carries messages both ways until conn fails or, if idle is not 0, has carried none for that long.
func (l *link) serve(conn *tls.Conn, idle time.Duration) error {
	l.mesh.metrics.connections.Inc()
	defer l.mesh.metrics.connections.Dec()
	raw := conn.NetConn().(*socket)
	raw.watched = true

	ctx, fail := context.WithCancelCause(l.mesh.life)
	// Closing conn itself would wait to say goodbye to a peer that may be gone.
	context.AfterFunc(ctx, func() { raw.Close() })
	var reader sync.WaitGroup
	reader.Go(func() { fail(l.read(conn)) })
	fail(l.write(ctx, conn, idle))
	reader.Wait()
	if err := context.Cause(ctx); !errors.Is(err, errIdle) {
		return err
	}
	return nil
}

func (l *link) read(conn *tls.Conn) error {
	m, peer := l.mesh, PeerRole(conn)
	for {
		payload, err := readFrame(conn)
		switch {
		case err != nil:
			return err
		case len(payload) == 0:
		case !isParty(peer, payload):
			m.metrics.forbidden.Inc()
		default:
			l.heard.Store(true)
			m.metrics.receivedBytes.Add(float64(len(payload)))
			m.metrics.receivedMessages.Inc()
			m.handle(loop.Message{From: l.route.addr, Role: peer, Payload: payload})
		}
	}
}

func (l *link) write(ctx context.Context, conn *tls.Conn, idle time.Duration) error {
	m, peer := l.mesh, PeerRole(conn)
	out := bufio.NewWriterSize(conn, recordSize)
	beat := time.NewTimer(heartbeat)
	defer beat.Stop()
	var batch [][]byte
	for used := time.Now(); ; beat.Reset(heartbeat) {
		batch = l.take(batch)
		if len(batch) > 0 || l.heard.Swap(false) {
			used = time.Now()
		} else if idle > 0 && time.Since(used) > idle {
			return errIdle
		}
		for _, payload := range batch {
			if !isParty(peer, payload) {
				m.metrics.forbidden.Inc()
				continue
			}
			writeFrame(out, payload)
			m.metrics.sentBytes.Add(float64(len(payload)))
			m.metrics.sentMessages.Inc()
		}
		clear(batch)
		if err := out.Flush(); err != nil {
			return err
		}
		select {
		case <-ctx.Done():
			return nil
		case <-l.wake:
		case <-beat.C:
			writeFrame(out, nil)
		}
	}
}

// writeFrame leaves any error for Flush to return.
func writeFrame(out *bufio.Writer, payload []byte) {
	_, _ = out.Write(binary.BigEndian.AppendUint32(out.AvailableBuffer(), uint32(len(payload))))
	_, _ = out.Write(payload)
}

func readFrame(in io.Reader) ([]byte, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(in, header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > loop.MaxMessageSize {
		return nil, fmt.Errorf("a message of %d bytes is past the limit of %d", size, loop.MaxMessageSize)
	}
	payload := make([]byte, size)
	_, err := io.ReadFull(in, payload)
	return payload, err
}

// A socket fails a read after a silence. It sits under TLS, so that a large
// message on a slow network counts as progress.
type socket struct {
	net.Conn
	watched bool // set after the handshake, which has a limit of its own
}

func (s *socket) Read(p []byte) (int, error) {
	if s.watched {
		if err := s.SetReadDeadline(time.Now().Add(silence)); err != nil {
			return 0, err
		}
	}
	return s.Conn.Read(p)
}
