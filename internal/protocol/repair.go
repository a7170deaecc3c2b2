package protocol

import (
	"github.com/hushdex/hushdex/internal/codec"
	"github.com/hushdex/hushdex/internal/index"
)

// A Request is what both kinds of request for a page start with. A source keeps
// nothing between pages, so the next one can come from another node.
type Request struct {
	// ID is random, and echoed by the page or the Decline.
	ID      uint64
	Cluster ClusterID
	// AtLeast is the oldest position that the page may be read at.
	AtLeast index.Position
}

func (m Request) appendTo(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, m.ID), m.Cluster), m.AtLeast)
}

func readRequest(r *codec.Reader) Request {
	return Request{r.Uint64(), codec.Uint[ClusterID](r), codec.Uint[index.Position](r)}
}

// A RecordsRequest asks a node for providers' records and, once those are through, contexts' records.
type RecordsRequest struct {
	Request
	AfterProvider   index.ProviderNumber
	AfterGeneration index.Generation
}

func (m RecordsRequest) append(dst []byte) []byte {
	dst = m.appendTo(append(dst, kindRecordsRequest))
	return codec.AppendUint(codec.AppendUint(dst, m.AfterProvider), m.AfterGeneration)
}

func readRecordsRequest(r *codec.Reader) Message {
	return RecordsRequest{readRequest(r), codec.Uint[index.ProviderNumber](r), codec.Uint[index.Generation](r)}
}

// A RecordsPage holds the next records. A page without any is the last.
type RecordsPage struct {
	ID uint64
	// Records also carries the position that it was read at, and the shard map there.
	Records index.Change
	// Newest is the newest generation that had been born by then.
	Newest index.Generation
}

func (m RecordsPage) append(dst []byte) []byte {
	return codec.AppendUint(m.Records.Append(codec.AppendUint(append(dst, kindRecordsPage), m.ID)), m.Newest)
}

func readRecordsPage(r *codec.Reader) Message {
	m := RecordsPage{r.Uint64(), index.ReadChange(r), codec.Uint[index.Generation](r)}
	if m.Records.Map == nil {
		r.Fail()
	}
	return m
}

// A Cursor is a place among entries: just past the entry with this key and
// generation. With generation 0 it is just before the key.
type Cursor struct {
	Key        index.Key
	Generation index.Generation
}

func (c Cursor) appendTo(dst []byte) []byte {
	return codec.AppendUint(append(dst, c.Key[:]...), c.Generation)
}

func readCursor(r *codec.Reader) (c Cursor) {
	copy(c.Key[:], r.Fixed(index.KeySize))
	c.Generation = codec.Uint[index.Generation](r)
	return c
}

// An EntriesRequest asks a node for the entries from a cursor to the end of a slot.
type EntriesRequest struct {
	Request
	From Cursor
	Last index.Slot
}

func (m EntriesRequest) append(dst []byte) []byte {
	return codec.AppendUint(m.From.appendTo(m.appendTo(append(dst, kindEntriesRequest))), m.Last)
}

func readEntriesRequest(r *codec.Reader) Message {
	m := EntriesRequest{readRequest(r), readCursor(r), codec.Uint[index.Slot](r)}
	if m.From.Key.Slot() > m.Last {
		r.Fail()
	}
	return m
}

// An EntriesPage holds every entry from the request's cursor to Next or, if Done, to the request's end.
type EntriesPage struct {
	ID uint64
	// Entries also carries the position that it was read at.
	Entries index.Change
	Next    Cursor
	Done    bool
}

func (m EntriesPage) append(dst []byte) []byte {
	dst = m.Entries.Append(codec.AppendUint(append(dst, kindEntriesPage), m.ID))
	return codec.AppendBool(m.Next.appendTo(dst), m.Done)
}

func readEntriesPage(r *codec.Reader) Message {
	return EntriesPage{r.Uint64(), index.ReadChange(r), readCursor(r), r.Bool()}
}

// A Decline says that a node cannot give the page now.
type Decline struct{ ID uint64 }

func (m Decline) append(dst []byte) []byte { return codec.AppendUint(append(dst, kindDecline), m.ID) }

func readDecline(r *codec.Reader) Message { return Decline{r.Uint64()} }
