package gateway

import (
	"bytes"
	"context"
	"net/http"
	"slices"
	"strconv"
	"sync"
	"unsafe"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// partSize is the longest answer that is built whole. A longer one is encoded a part at a time, as its reader takes it.
	partSize = 128 << 10
	// An item's names, punctuation and peer ID take about so many bytes.
	itemSize    = 128
	pointerSize = int(unsafe.Sizeof(uintptr(0)))
)

var noMemory = text(http.StatusTooManyRequests, "Too many large answers are waiting for their readers.")

// sizeOfPeers returns about how long the answer is, and the memory that it takes until it is encoded.
func sizeOfPeers(peers []peerRecord) (text, memory int) {
	for _, p := range peers {
		for _, a := range p.addrs {
			text += len(a.text)
		}
		text, memory = text+itemSize, memory+int(unsafe.Sizeof(p))+len(p.addrs)*pointerSize
	}
	return text, memory
}

// sizeOfRecords is as sizeOfPeers. Records share their addresses with their provider's others.
func sizeOfRecords(records []client.Record) (text, memory int) {
	for i := range records {
		r := &records[i]
		for _, a := range r.Addrs {
			text += len(a)
		}
		own := len(r.ContextID) + len(r.Metadata)
		text, memory = text+itemSize+own, memory+int(unsafe.Sizeof(*r))+own
	}
	return text, memory
}

func (x *exchange) sendLargePeers(peers []peerRecord, memory int) {
	if !x.conn.TryHold(memory + 2*partSize) {
		noMemory.send(x.to)
		return
	}
	x.conn.Go(func(context.Context) {
		defer x.conn.Hold(-memory - 2*partSize)
		x.sendInParts(func(e *encoder) { e.peers(x.contentType, peers) })
	})
}

func (x *exchange) sendLargeRecords(records []client.Record, memory int) {
	own := len(records)*pointerSize + 2*partSize
	shared := x.server.large.join(x.conn, string(x.hash), records, memory, own)
	if shared == nil {
		noMemory.send(x.to)
		return
	}
	x.conn.Go(func(context.Context) {
		defer x.conn.Hold(-own)
		defer x.server.large.leave(x.conn, shared)
		x.sendInParts(func(e *encoder) { e.results(x.contentType, x.hash, orderRecords(shared.records)) })
	})
}

func (x *exchange) sendInParts(encode func(*encoder)) {
	head := headOf(http.StatusOK, x.contentType)
	if x.needsLength {
		head = newHead(http.StatusOK, x.contentType, web.Field{Name: "Content-Length", Value: strconv.Itoa(lengthOf(encode))})
	}
	e := encoder{spill: func(part []byte) bool {
		x.to.Send(head, part, false)
		head = nil
		if !x.conn.AwaitRoom() {
			x.conn.Abort() // before the last part, which would make the answer look whole
			return false
		}
		return true
	}}
	encode(&e)
	if head != nil { // there is one part, whose length Send gives
		head = headOf(http.StatusOK, x.contentType)
	}
	x.to.Send(head, e.out, true)
}

// lengthOf encodes an answer without keeping it. The order of its items changes nothing.
func lengthOf(encode func(*encoder)) (n int) {
	e := encoder{spill: func(part []byte) bool {
		n += len(part)
		return true
	}}
	encode(&e)
	return n + len(e.out)
}

// largeAnswers lets the readers of one hash share their records while they are the same. Each reader
// has had a lookup of its own, so this is no cache: it only keeps many readers from costing many copies.
type largeAnswers struct {
	mu     sync.Mutex
	byHash map[string]*largeAnswer
}

type largeAnswer struct {
	hash    string
	records []client.Record
	// memory is counted for the first of readers.
	memory  int
	readers []*web.Conn
}

// join holds the reader's own memory, and that of the records unless another reader does. It returns nil if there is not enough.
func (l *largeAnswers) join(reader *web.Conn, hash string, records []client.Record, memory, own int) *largeAnswer {
	l.mu.Lock()
	defer l.mu.Unlock()
	a := l.byHash[hash]
	if a == nil || !slices.EqualFunc(a.records, records, lookAlike) {
		a, own = &largeAnswer{hash: hash, records: records, memory: memory}, own+memory
	}
	if !reader.TryHold(own) {
		return nil
	}
	if l.byHash == nil {
		l.byHash = map[string]*largeAnswer{}
	}
	l.byHash[hash], a.readers = a, append(a.readers, reader)
	return a
}

func (l *largeAnswers) leave(reader *web.Conn, a *largeAnswer) {
	l.mu.Lock()
	defer l.mu.Unlock()
	i := slices.Index(a.readers, reader)
	if a.readers = slices.Delete(a.readers, i, i+1); i > 0 {
		return
	}
	if reader.Hold(-a.memory); len(a.readers) > 0 {
		a.readers[0].Hold(a.memory)
	} else if l.byHash[a.hash] == a {
		delete(l.byHash, a.hash)
	}
}

// lookAlike compares all that an answer shows of two records.
func lookAlike(a, b client.Record) bool {
	return a.Provider == b.Provider && bytes.Equal(a.ContextID, b.ContextID) && bytes.Equal(a.Metadata, b.Metadata) && slices.Equal(a.Addrs, b.Addrs)
}
