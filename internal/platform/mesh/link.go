package mesh

import (
	"bufio"
	"cmp"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

const (
	headerSize = 4
	// recordSize is the most that one TLS record holds.
	recordSize = 16 << 10
	// queueOverhead is what a waiting message costs besides its bytes, so that tiny ones are bounded too.
	queueOverhead = 64
)

// A link is the messages that wait for one route, and whatever connection carries them now.
type link struct {
	mesh  *Mesh
	route route
	wake  chan struct{} // signalled when the queue grows
	// ctx ends with the mesh, or when the link is given up.
	ctx context.Context
	end context.CancelCauseFunc
	// connected is nil without a connection.
	connected atomic.Pointer[socket]

	// Guarded by mesh.mu.
	queue  [][]byte
	queued int
	// client is set if the link is an accepted connection.
	client *auth.Holder

	// writing is held to take from the queue and write, and covers out, which is nil without a connection.
	writing sync.Mutex
	out     *output
}

// An output is the writing half of a connection.
type output struct {
	*bufio.Writer
	raw   *socket
	peer  auth.Role
	beat  *heartbeatTimer
	batch [][]byte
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
}

func (l *link) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

// take empties the queue, which goes on in spare. It takes nothing if more than most bytes wait.
func (l *link) take(spare [][]byte, most int) [][]byte {
	l.mesh.mu.Lock()
	defer l.mesh.mu.Unlock()
	if l.queued > most {
		return spare[:0]
	}
	taken := l.queue
	l.mesh.metrics.queued.Sub(float64(l.queued))
	l.queue, l.queued = spare[:0], 0
	return taken
}

func (l *link) discard() { l.mesh.metrics.unreachable.Add(float64(len(l.take(nil, maxQueued)))) }

// serve carries messages both ways until conn fails, has carried nothing for idle, or its peer is overdue by silence.
func (l *link) serve(conn *tls.Conn, idle, silence time.Duration) error {
	l.mesh.metrics.connections.Inc()
	defer l.mesh.metrics.connections.Dec()
	raw := conn.NetConn().(*socket)
	raw.idle, raw.silence = idle, silence
	l.connected.Store(raw)
	defer l.connected.Store(nil)
	beat := newHeartbeatTimer()
	defer beat.due.Stop()

	ctx, fail := context.WithCancelCause(l.ctx)
	// Closing conn itself would wait to say goodbye to a peer that may be gone.
	context.AfterFunc(ctx, func() { raw.Close() })
	var reader sync.WaitGroup
	reader.Go(func() { fail(l.read(conn, beat)) })
	fail(l.write(ctx, conn, beat))
	reader.Wait()
	if err := context.Cause(ctx); !errors.Is(err, errIdle) && !errors.Is(err, errHungUp) {
		return err
	}
	return nil
}

func (l *link) read(conn *tls.Conn, beat *heartbeatTimer) error {
	m, peer, raw := l.mesh, PeerRole(conn), conn.NetConn().(*socket)
	for {
		payload, err := readFrame(conn, beat.begin)
		if err != nil {
			return err
		}
		if raw.endFrame(); len(payload) == 0 {
			continue
		}
		beat.arm()
		if isParty(peer, payload) {
			m.metrics.receivedBytes.Add(float64(len(payload)))
			m.metrics.receivedMessages.Inc()
			m.handle(loop.Message{From: l.route.addr, Role: peer, Payload: payload})
		} else {
			m.metrics.forbidden.Inc()
		}
		beat.end()
	}
}

func (l *link) write(ctx context.Context, conn *tls.Conn, beat *heartbeatTimer) error {
	l.writing.Lock()
	defer l.writing.Unlock()
	out := &output{Writer: bufio.NewWriterSize(conn, recordSize), raw: conn.NetConn().(*socket), peer: PeerRole(conn), beat: beat}
	l.out = out
	defer func() { l.out = nil }()
	for {
		if _, err := l.writeQueue(maxQueued); err != nil {
			return err
		}
		var beatDue bool
		l.writing.Unlock()
		select {
		case <-ctx.Done():
		case <-l.wake:
		case <-beat.due.C:
			beatDue = true
		}
		l.writing.Lock()
		if ctx.Err() != nil {
			return nil
		}
		if beatDue && beat.fire() {
			writeFrame(out.Writer, nil)
		}
	}
}

// writeAtOnce writes a short queue without blocking, and reports whether that leaves the writer nothing to do.
func (l *link) writeAtOnce() bool {
	if !l.writing.TryLock() {
		return false
	}
	defer l.writing.Unlock()
	if l.out == nil || !l.mesh.atOnce.Allow() || !l.out.raw.hurry() {
		return false
	}
	taken, err := l.writeQueue(recordSize)
	return l.out.raw.endHurry() && taken > 0 && err == nil
}

// writeQueue writes the queue, unless it is longer than most. It needs writing.
func (l *link) writeQueue(most int) (taken int, err error) {
	m, out := l.mesh, l.out
	out.batch = l.take(out.batch, most)
	taken = len(out.batch)
	batch := slices.DeleteFunc(out.batch, func(payload []byte) bool { return !isParty(out.peer, payload) })
	m.metrics.forbidden.Add(float64(taken - len(batch)))
	if len(batch) > 0 {
		out.beat.disarm()
		out.raw.beginSending()
		if slices.ContainsFunc(batch, func(payload []byte) bool { return len(payload) > recordSize }) {
			out.raw.cork()
		}
		for _, payload := range batch {
			writeFrame(out.Writer, payload)
			m.metrics.sentBytes.Add(float64(len(payload)))
			m.metrics.sentMessages.Inc()
		}
		clear(batch)
	}
	if err := cmp.Or(out.Flush(), out.raw.uncork()); err != nil {
		return taken, err
	}
	out.raw.endSending()
	return taken, nil
}

// writeFrame leaves any error for Flush to return.
func writeFrame(out *bufio.Writer, payload []byte) {
	_, _ = out.Write(binary.BigEndian.AppendUint32(out.AvailableBuffer(), uint32(len(payload))))
	_, _ = out.Write(payload)
}

// readFrame calls begun once it knows that the frame is a message.
func readFrame(in io.Reader, begun func()) ([]byte, error) {
	var header [headerSize]byte
	if _, err := io.ReadFull(in, header[:]); err != nil {
		return nil, err
	}
	size := binary.BigEndian.Uint32(header[:])
	if size > loop.MaxMessageSize {
		return nil, fmt.Errorf("a message of %d bytes is past the limit of %d", size, loop.MaxMessageSize)
	}
	if size > 0 {
		begun()
	}
	payload := make([]byte, size)
	_, err := io.ReadFull(in, payload)
	return payload, err
}
