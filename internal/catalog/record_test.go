package catalog

import (
	"encoding/hex"
	"reflect"
	"testing"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

var (
	someFounding  = founding{7, control.Sealing{Format: index.IPNI, Secret: [32]byte{1, 31: 2}}}
	someStep      = control.Step{Source: "s", Command: []byte("c"), Runs: []index.Run{{ValueSize: 1, Data: []byte("0123456789abv")}}}
	someRules     = control.Rules{Version: 2, Limits: []byte("l")}
	someEnrolment = enrolment{[]holder{{7, "n"}}, []replication.Incarnation{8, 9}}
	someMap       = &index.Map{
		Version: 1, Format: index.IPNI,
		Groups: []index.Group{{ID: 1, Nodes: []index.Node{{Name: "n"}}}},
		Shards: []index.Shard{{Span: index.Everything, Owner: 1}},
	}
)

func withKeys(plannedBits uint8) *index.Map {
	m := *someMap
	m.OHTTP = index.OHTTPKeys{Keys: []index.OHTTPKey{{ID: 1}, {ID: 2, Salt: [16]byte{3}}}, Staged: true, PlannedBits: plannedBits}
	return &m
}

// storedRecords are records of version 1, which every later program must read.
var storedRecords = []struct {
	record  any
	encoded []byte
	hex     string
}{
	{someFounding, someFounding.append(recordOf(kindFounding)), "0100070469706e690100000000000000000000000000000000000000000000000000000000000002"},
	{stepRecord{9, auth.Ingest, someStep}, encodeStep(9, auth.Ingest, someStep.Append(nil)), "01010906696e67657374017301630100010d30313233343536373839616276"},
	{remap{9, someMap}, remap{9, someMap}.encode(), "010209010469706e69010101016e0000000100ffff030100"},
	{publication{300, 2, 0}, publication{300, 2, 0}.encode(), "0103ac0202"},
	{publication{300, 2, 5}, publication{300, 2, 5}.encode(), "0103ac020205"},
	{someRules, encodeRules(someRules), "010502016c"},
	{opening{}, recordOf(kindOpening), "0104"},
	{someEnrolment, someEnrolment.encode(), "01060107016e020809"},
	{crew{[]hand{{"a", "m", [2]uint64{1, 2}}}, []string{"b"}, []hand{{Name: "c"}}}, crew{[]hand{{"a", "m", [2]uint64{1, 2}}}, []string{"b"}, []hand{{Name: "c"}}}.append(recordOf(kindCrew)), "010b010161016d0102010162010163000000"},
	{expectedWorkers{"w"}, expectedWorkers{"w"}.append(recordOf(kindExpectedWorkers)), "010c010177"},
	{expectedFronts{{Name: "f"}}, expectedFronts{{Name: "f"}}.append(recordOf(kindExpectedFronts)), "0108010166000000"},
	{remap{9, withKeys(0)}, remap{9, withKeys(0)}.encode(), "01020900020100000000000000000000000000000000020300000000000000000000000000000001010469706e69010101016e0000000100ffff030100"},
	{remap{9, withKeys(22)}, remap{9, withKeys(22)}.encode(), "0102090002010000000000000000000000000000000002030000000000000000000000000000002d010469706e69010101016e0000000100ffff030100"},
}

func TestRecordsKeepTheirEncoding(t *testing.T) {
	for _, stored := range storedRecords {
		if got := hex.EncodeToString(stored.encoded); got != stored.hex {
			t.Errorf("%T now encodes as %s", stored.record, got)
		}
		if got, err := decodeRecord(stored.encoded); err != nil || !reflect.DeepEqual(got, stored.record) {
			t.Errorf("%T decodes as %+v, %v", stored.record, got, err)
		}
	}
	if _, err := decodeRecord([]byte{formatVersion + 1, kindPublication, 1, 1}); err == nil {
		t.Error("a record of a later version was accepted")
	}
}

func TestRecordsOfARaceBetweenLeadersDoNotCount(t *testing.T) {
	var s state
	for i, step := range []struct {
		record any
		counts bool
	}{
		{someFounding, true}, {founding{Cluster: 8}, false},
		{remap{9, someMap}, true}, {remap{9, someMap}, false},
		{publication{3, 2, 5}, true}, {publication{1, 1, 7}, true},
		{someRules, true}, {someRules, false},
	} {
		if got := s.advance(index.Position(i+1), step.record); got != step.counts {
			t.Errorf("record %d counts: %v", i+1, got)
		}
	}
	want := state{someFounding, publication{3, 2, 5}, 3, 1, 3, [recentEpochs]replication.Mark{{Position: 3, Epoch: 9}}, false, 2, nil}
	if got, err := decodeState(s.encode()); err != nil || got != want {
		t.Errorf("got %+v, %v, want %+v", got, err, want)
	}
}

// The whole catalog was rolled back to position 10, and has since written other changes at 11 and 12.
func TestANodeFromALostFutureIsContradicted(t *testing.T) {
	s := state{founding: someFounding}
	s.advance(10, stepRecord{Epoch: 1})
	s.advance(12, stepRecord{Epoch: 3})
	for mark, want := range map[replication.Mark]bool{
		{}: false, {Position: 9, Epoch: 1}: false, {Position: 10, Epoch: 1}: false, {Position: 12, Epoch: 3}: false,
		{Position: 11, Epoch: 1}: true, {Position: 12, Epoch: 2}: true, {Position: 13}: true,
	} {
		if got := s.contradicts(someFounding.Cluster, mark); got != want {
			t.Errorf("%+v: contradicted is %v", mark, got)
		}
	}
	if !s.contradicts(someFounding.Cluster+1, replication.Mark{}) || s.contradicts(0, replication.Mark{}) {
		t.Error("only a node of another cluster should be contradicted by its ID")
	}
}

func FuzzStoredBytes(f *testing.F) {
	for _, stored := range storedRecords {
		f.Add(stored.encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := decodeRecord(data); err == nil {
			if next, isRemap := record.(remap); isRemap && len(next.Map.Overlapping(index.Everything)) != len(next.Map.Shards) {
				t.Fatalf("accepted a map with a gap: %+v", next.Map)
			}
		}
		if s, err := decodeState(data); err == nil {
			if again, err := decodeState(s.encode()); err != nil || again != s {
				t.Fatalf("%+v does not survive encoding: %v", s, err)
			}
		}
		if o, err := decodeOutcome(data); err == nil {
			if again, err := decodeOutcome(o.encode()); err != nil || !reflect.DeepEqual(again, o) {
				t.Fatalf("%+v does not survive encoding: %v", o, err)
			}
		}
		if frame, err := control.ParseFrame(data); err == nil {
			if again, err := control.ParseFrame(frame.Payload()); err != nil || !reflect.DeepEqual(again, frame) {
				t.Fatalf("%+v does not survive encoding: %v", frame, err)
			}
		}
	})
}
