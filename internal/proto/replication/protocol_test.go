package replication

import (
	"bytes"
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
)

var (
	someNode = index.Node{Name: "n", Zone: "z", Mesh: "h:1", URL: "http://h:2"}
	someMap  = &index.Map{
		Version: 3, Format: index.Compact,
		Groups: []index.Group{{ID: 1, Nodes: []index.Node{someNode}}, {ID: 4, Nodes: []index.Node{someNode}}},
		Shards: []index.Shard{{Span: index.Span{Last: 9}, Owner: 1, MoveTarget: 4}, {Span: index.Span{First: 10, Last: index.Slots - 1}, Owner: 4}},
	}
	someChange = index.Change{
		Position:         300,
		Providers:        []index.Provider{{Number: 2, Hidden: true, Sealed: []byte("p")}},
		Contexts:         []index.Context{{Generation: 5, Provider: 2, Alias: []byte("a"), Sealed: []byte("c")}},
		Runs:             []index.Run{{Generation: 5, ValueSize: 1, Data: []byte("0123456789abv")}},
		Removed:          []index.Generation{4},
		RemovedProviders: []index.ProviderNumber{1},
		Map:              someMap,
	}
	someBound = Bound{Mark{1, 2}, 3}
	somePanel = Panel{1, 2, []Seat{{"a\xff", "a:1", 3, HostLocks{4, 5}}}, 6, 7, 8, []loop.Addr{"m:1"}}
	someFeed  = Feed{1, 2, Mark{300, 4}, []index.Change{someChange}, 5, 6}

	// samples holds one message of each kind, with every field set.
	samples = []Message{
		Report{someNode, 1, 2, 3, RequestLease, -4, Mark{5, 6}, 11, true, true, 7, true, true, 8, 9, "full", 10, 12, 13, 14, 15, HostLocks{18, 19},
			Vitals{SlowDisk, 18, []string{"n"}, []Outgrown{{19, 20}}, 21, true}, true, 22, 1 << 30, 77, 23, 24,
			PanelReport{1, 2, []KnownPanel{{3, 4, 5, true}}, someBound, 6, true, true, true, LatestPanel{1, 2, 3, 4}, true}, index.Spans{{First: 1, Last: 2}}, false, true, true, 25, ReportExtension{Program: 7}},
		Notice{1, 2, 6, 3, Lagging, 4, 5, 9, 7, 8, true, true, PanelNotice{someBound, true, 1, true, []Panel{somePanel}, []PanelID{2}, LatestPanel{1, 2, 3, 4}}, []loop.Addr{"a:1", "b:2"}, 11, "\x01\x02", true,
			[]OutsideCopy{{"c:3", index.Spans{{First: 1, Last: 2}}}}, true, NoticeExtension{ClusterVersion: 7}},
		CutFeed{index.Spans{{First: 7, Last: 8}}, someFeed},
		Redirect{"a:1"},
		ReadIndexRequest{1, true},
		ReadIndexReply{1, 2, 3, 4, true},
		Fetch{1, Mark{2, 3}, 4, index.Spans{{First: 1, Last: 2}, {First: 9, Last: 9}}, 5, true},
		someFeed,
		Trimmed{1, 2},
		Reach{1, 2, true, 3, someMap, someMap},
		RecordsRequest{Request{1, 2, 3, false}, 4, 5},
		RecordsPage{1, someChange, 2, 3},
		EntriesRequest{Request{1, 2, 3, false}, index.Cursor{Key: index.Key{0, 1, 2}, Generation: 4}, 5, true},
		EntriesPage{1, Mark{2, 4}, 3, index.Page{Data: []byte("entries"), Next: index.Cursor{Key: index.Key{9}, Generation: 2}, Done: true}},
		ArchiveMessage{1, []byte{2}},
		Decline{1},
		RemovalRequest{Request{1, 2, 3, false}, []byte("alias")},
		RemovalReply{1, true, 2, 3, []string{"a", "b"}, RemovedContext{4, 5, []byte("sealed"), true}},
		HoldingRequest{Request{1, 2, 3, false}},
		Holding{1, index.Spans{{First: 2, Last: 3}}, "n"},
		FrontReport{Report{Node: someNode, Serial: 1}, FrontServing, []index.GroupID{2, 3}, []index.GroupID{4}},
		FrontList{1, []index.Node{someNode}, []string{"http://a"}, []index.GroupID{4}, []index.GroupID{5}, []index.Node{{Name: "moved", Mesh: "m", URL: "u", Zone: "z"}}},
		ReadyProbe{1, true, 2, "\x03\x04", 4, 5},
		Renewal{1, -2, []PanelID{3, 4}},
		GrantRequest{1, 2, 3, -4},
		Grant{GrantRequest{1, 2, 3, 4}, 5, someBound, 6, 7},
		PanelQuery{1},
		PanelList{1, []Panel{somePanel}},
	}
)

func TestAFormerOwnerSurvivesEncoding(t *testing.T) {
	m := *someMap
	m.Shards = []index.Shard{{Span: index.Everything, Owner: 4, FormerOwner: 1}}
	if got, err := Decode(Encode(Reach{Map: &m})); err != nil || !reflect.DeepEqual(got, Reach{Map: &m}) {
		t.Fatalf("got %+v, %v", got, err)
	}
}

func TestAnExportersMarkIsOneMoreByte(t *testing.T) {
	marked := Request{Export: true}
	for plain, m := range map[Message]Message{RecordsRequest{}: RecordsRequest{Request: marked}, EntriesRequest{}: EntriesRequest{Request: marked}} {
		if got, err := Decode(append(Encode(plain), 1)); err != nil || got != m || !bytes.Equal(Encode(m), append(Encode(plain), 1)) {
			t.Errorf("%T: got %+v, %v", m, got, err)
		}
	}
}

func TestEveryMessageSurvivesAndNoPartOfOnePasses(t *testing.T) {
	if len(samples) != len(decoders) {
		t.Fatalf("%d samples for %d kinds", len(samples), len(decoders))
	}
	for _, m := range samples {
		payload := Encode(m)
		if got, err := Decode(payload); err != nil || !reflect.DeepEqual(got, m) {
			t.Errorf("%T: got %+v, %v", m, got, err)
		}
		for size := range payload {
			if _, err := Decode(payload[:size]); err == nil {
				t.Errorf("%T cut to %d bytes was accepted", m, size)
			}
		}
		if _, err := Decode(append(payload, 0)); err == nil {
			t.Errorf("%T with an extra byte was accepted", m)
		}
	}
}

// Nodes store feeds in their write-ahead log, so these bytes must stay readable.
func TestFeedEncodingIsStable(t *testing.T) {
	const stored = "02060102ac020401ac020102010170010502016101630105010d3031323334353637383961627601040101010307636f6d70616374020101016e017a03683a310a687474703a2f2f683a320401016e017a03683a310a687474703a2f2f683a3202000901040affff030400"
	if got := hex.EncodeToString(Encode(someFeed)); got != stored+"0506" { // release 92966d8 stored no digests
		t.Fatalf("a feed now encodes as %s", got)
	}
}

func FuzzDecode(f *testing.F) {
	for _, m := range samples {
		f.Add(Encode(m))
	}
	f.Fuzz(func(t *testing.T, payload []byte) {
		m, err := Decode(payload)
		if err != nil {
			return
		}
		again, err := Decode(Encode(m))
		if err != nil || !bytes.Equal(Encode(again), Encode(m)) {
			t.Fatalf("%+v does not survive encoding: %v", m, err)
		}
	})
}
