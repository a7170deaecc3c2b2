package replication

import (
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

// A Request is what both kinds of request for a page start with. A source keeps
// nothing between pages, so the next one can come from another node.
type Request struct {
	// ID is random, and echoed by the page or the Decline.
	ID      uint64
	Cluster ClusterID
	// AtLeast is the oldest position that the page may be read at.
	AtLeast index.Position
	// Export marks an exporter's RecordsRequest or EntriesRequest, with a last byte that nodes read from version.Eighth on.
	Export bool
}

func (m Request) appendMark(dst []byte) []byte {
	if m.Export {
		return codec.AppendBool(dst, true)
	}
	return dst
}

func (m *Request) readMark(r *codec.Reader) {
	if m.Export = r.Len() > 0; m.Export && !r.Bool() {
		r.Fail()
	}
}

func (m Request) appendTo(dst []byte) []byte {
	return codec.AppendUint(codec.AppendUint(codec.AppendUint(dst, m.ID), m.Cluster), m.AtLeast)
}

func readRequest(r *codec.Reader) Request {
	return Request{r.Uint64(), codec.Uint[ClusterID](r), codec.Uint[index.Position](r), false}
}

// A RecordsRequest asks a node for providers' records and, once those are through, contexts' records.
type RecordsRequest struct {
	Request
	AfterProvider   index.ProviderNumber
	AfterGeneration index.Generation
}

func (m RecordsRequest) append(dst []byte) []byte {
	dst = m.appendTo(append(dst, kindRecordsRequest))
	return m.appendMark(codec.AppendUint(codec.AppendUint(dst, m.AfterProvider), m.AfterGeneration))
}

func readRecordsRequest(r *codec.Reader) Message {
	m := RecordsRequest{readRequest(r), codec.Uint[index.ProviderNumber](r), codec.Uint[index.Generation](r)}
	m.readMark(r)
	return m
}

// After returns the request for the page that follows m's.
func (m RecordsRequest) After(page RecordsPage) RecordsRequest {
	if providers := page.Records.Providers; len(providers) > 0 {
		m.AfterProvider = providers[len(providers)-1].Number
	}
	m.AfterGeneration = max(m.AfterGeneration, page.Records.Newest())
	return m
}

// A RecordsPage holds the next records. A page without any is the last. Archives store its encoding, and its request's.
type RecordsPage struct {
	ID uint64
	// Records also carries the position that it was read at, and the shard map there.
	Records index.Change
	// Newest is the newest generation that had been born by then.
	Newest index.Generation
	// Epoch is that of the position.
	Epoch Epoch
}

func (m RecordsPage) append(dst []byte) []byte {
	dst = m.Records.Append(codec.AppendUint(append(dst, kindRecordsPage), m.ID))
	return codec.AppendUint(codec.AppendUint(dst, m.Newest), m.Epoch)
}

// ReadAt returns where the page was read.
func (m RecordsPage) ReadAt() Mark { return Mark{m.Records.Position, m.Epoch} }

func readRecordsPage(r *codec.Reader) Message {
	m := RecordsPage{r.Uint64(), index.ReadChange(r), codec.Uint[index.Generation](r), codec.Uint[Epoch](r)}
	if m.Records.Map == nil {
		r.Fail()
	}
	return m
}

// An EntriesRequest asks a node for the entries from a cursor to the end of a slot.
type EntriesRequest struct {
	Request
	From index.Cursor
	Last index.Slot
	// Proof asks that the page be read, but sent without its data.
	Proof bool
}

func (m EntriesRequest) append(dst []byte) []byte {
	return m.appendMark(codec.AppendBool(codec.AppendUint(m.From.Append(m.appendTo(append(dst, kindEntriesRequest))), m.Last), m.Proof))
}

func readEntriesRequest(r *codec.Reader) Message {
	m := EntriesRequest{readRequest(r), index.ReadCursor(r), codec.Uint[index.Slot](r), r.Bool()}
	if m.readMark(r); m.From.Key.Slot() > m.Last {
		r.Fail()
	}
	return m
}

// An EntriesPage holds the entries that follow a request's cursor. Archives store its encoding, and its request's.
type EntriesPage struct {
	ID     uint64
	ReadAt Mark
	// Last is the request's or, if the source lacks a slot before that, the one before the gap.
	Last index.Slot
	Page index.Page
}

func (m EntriesPage) append(dst []byte) []byte {
	dst = codec.AppendUint(m.ReadAt.Append(codec.AppendUint(append(dst, kindEntriesPage), m.ID)), m.Last)
	return codec.AppendBytes(codec.AppendBool(m.Page.Next.Append(dst), m.Page.Done), m.Page.Data)
}

func readEntriesPage(r *codec.Reader) Message {
	return EntriesPage{
		r.Uint64(), ReadMark(r), codec.Uint[index.Slot](r),
		index.Page{Next: index.ReadCursor(r), Done: r.Bool(), Data: r.Bytes()},
	}
}

// A Decline says that a node cannot give the page now.
type Decline struct{ ID uint64 }

func (m Decline) append(dst []byte) []byte { return codec.AppendUint(append(dst, kindDecline), m.ID) }

func readDecline(r *codec.Reader) Message { return Decline{r.Uint64()} }

// A HoldingRequest asks a node which slots it has. The asking node may delete its own copy on the answer.
type HoldingRequest struct{ Request }

func (m HoldingRequest) append(dst []byte) []byte { return m.appendTo(append(dst, kindHoldingRequest)) }

func readHoldingRequest(r *codec.Reader) Message { return HoldingRequest{readRequest(r)} }

// A Holding lists the slots that a node's shard map gives it, and that it has whole on its disk with no known damage.
type Holding struct {
	ID    uint64
	Slots index.Spans
	// Node is its name. It may be asked at another's old address as well as at its own.
	Node string
}

func (m Holding) append(dst []byte) []byte {
	return codec.AppendBytes(m.Slots.Append(codec.AppendUint(append(dst, kindHolding), m.ID)), m.Node)
}

func readHolding(r *codec.Reader) Message { return Holding{r.Uint64(), index.ReadSpans(r), r.Text()} }

// An OutsideCopy is a node that has some slots of a group that it is not in.
type OutsideCopy struct {
	Mesh  loop.Addr
	Slots index.Spans
}

func (c OutsideCopy) append(dst []byte) []byte { return c.Slots.Append(codec.AppendBytes(dst, c.Mesh)) }

func readOutsideCopy(r *codec.Reader) OutsideCopy {
	return OutsideCopy{loop.Addr(r.Text()), index.ReadSpans(r)}
}

// An ArchiveMessage goes between a node and the catalog's leader. Package archive defines its body.
type ArchiveMessage struct {
	Cluster ClusterID
	Body    []byte
}

func (m ArchiveMessage) append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendUint(append(dst, kindArchiveMessage), m.Cluster), m.Body)
}

func readArchiveMessage(r *codec.Reader) Message {
	return ArchiveMessage{codec.Uint[ClusterID](r), r.Bytes()}
}
