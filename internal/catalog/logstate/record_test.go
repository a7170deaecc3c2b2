package logstate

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
	someFounding = Founding{7, control.Sealing{Format: index.IPNI, Secret: [32]byte{1, 31: 2}}}
	someStep     = control.Step{Source: "s", Command: []byte("c"), Runs: []index.Run{{ValueSize: 1, Data: []byte("0123456789abv")}}}
	someRules    = control.Rules{Version: 2, Limits: []byte("l")}
	someMap      = &index.Map{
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
	{someFounding, someFounding.Encode(), "0100070469706e690100000000000000000000000000000000000000000000000000000000000002"},
	{Step{9, auth.Ingest, someStep}, EncodeStep(9, auth.Ingest, someStep.Append(nil)), "01010906696e67657374017301630100010d30313233343536373839616276"},
	{Remap{9, someMap}, Remap{9, someMap}.Encode(), "010209010469706e69010101016e0000000100ffff030100"},
	{Publication{300, 2, 0}, Publication{300, 2, 0}.Encode(), "0103ac0202"},
	{Publication{300, 2, 5}, Publication{300, 2, 5}.Encode(), "0103ac020205"},
	{someRules, EncodeRules(someRules), "010502016c"},
	{Opening{}, Header(KindOpening), "0104"},
	{Remap{9, withKeys(0)}, Remap{9, withKeys(0)}.Encode(), "01020900020100000000000000000000000000000000020300000000000000000000000000000001010469706e69010101016e0000000100ffff030100"},
	{Remap{9, withKeys(22)}, Remap{9, withKeys(22)}.Encode(), "0102090002010000000000000000000000000000000002030000000000000000000000000000002d010469706e69010101016e0000000100ffff030100"},
}

func TestRecordsKeepTheirEncoding(t *testing.T) {
	for _, stored := range storedRecords {
		if got := hex.EncodeToString(stored.encoded); got != stored.hex {
			t.Errorf("%T now encodes as %s", stored.record, got)
		}
		if got, err := Decode(stored.encoded); err != nil || !reflect.DeepEqual(got, stored.record) {
			t.Errorf("%T decodes as %+v, %v", stored.record, got, err)
		}
	}
	if _, err := Decode([]byte{FormatVersion + 1, byte(KindPublication), 1, 1}); err == nil {
		t.Error("a record of a later version was accepted")
	}
}

func TestRecordsOfARaceBetweenLeadersDoNotCount(t *testing.T) {
	var s State
	for i, step := range []struct {
		record any
		counts bool
	}{
		{someFounding, true}, {Founding{Cluster: 8}, false},
		{Remap{9, someMap}, true}, {Remap{9, someMap}, false},
		{Publication{3, 2, 5}, true}, {Publication{1, 1, 7}, true},
		{someRules, true}, {someRules, false},
	} {
		if got := s.Advance(index.Position(i+1), step.record); got != step.counts {
			t.Errorf("record %d counts: %v", i+1, got)
		}
	}
	want := State{someFounding, Publication{3, 2, 5}, 3, 1, 3, [RecentEpochs]replication.Mark{{Position: 3, Epoch: 9}}, false, "", 2, nil}
	if got, err := decodeState(s.Encode()); err != nil || got != want {
		t.Errorf("got %+v, %v, want %+v", got, err, want)
	}
}

// The whole catalog was rolled back to position 10, and has since written other changes at 11 and 12.
func TestANodeFromALostFutureIsContradicted(t *testing.T) {
	s := State{Founding: someFounding}
	s.Advance(10, Step{Epoch: 1})
	s.Advance(12, Step{Epoch: 3})
	for mark, want := range map[replication.Mark]bool{
		{}: false, {Position: 9, Epoch: 1}: false, {Position: 10, Epoch: 1}: false, {Position: 12, Epoch: 3}: false,
		{Position: 11, Epoch: 1}: true, {Position: 12, Epoch: 2}: true, {Position: 13}: true,
	} {
		if got := s.Contradicts(someFounding.Cluster, mark); got != want {
			t.Errorf("%+v: contradicted is %v", mark, got)
		}
	}
	if !s.Contradicts(someFounding.Cluster+1, replication.Mark{}) || s.Contradicts(0, replication.Mark{}) {
		t.Error("only a node of another cluster should be contradicted by its ID")
	}
}

func FuzzStoredBytes(f *testing.F) {
	for _, stored := range storedRecords {
		f.Add(stored.encoded)
	}
	f.Fuzz(func(t *testing.T, data []byte) {
		if record, err := Decode(data); err == nil {
			if next, isRemap := record.(Remap); isRemap && len(next.Map.Overlapping(index.Everything)) != len(next.Map.Shards) {
				t.Fatalf("accepted a map with a gap: %+v", next.Map)
			}
		}
		if s, err := decodeState(data); err == nil {
			if again, err := decodeState(s.Encode()); err != nil || again != s {
				t.Fatalf("%+v does not survive encoding: %v", s, err)
			}
		}
		if o, err := DecodeOutcome(data); err == nil {
			if again, err := DecodeOutcome(o.Encode()); err != nil || !reflect.DeepEqual(again, o) {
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

// The state is as a legacy release left it after 20 leaders, which wrote ten positions each. Then 30 more lead.
func TestOnlyWhatALegacyReleaseWroteIsExcusedAnEpoch(t *testing.T) {
	s := State{Founding: someFounding, Head: 200}
	for i := range s.Epochs {
		s.Epochs[i] = replication.Mark{Position: index.Position(200 - 10*i), Epoch: replication.Epoch(201 - 10*i)}
	}
	s, err := decodeState(s.Encode())
	if err != nil {
		t.Fatal(err)
	}
	for at := index.Position(210); at <= 500; at += 10 {
		s.Advance(at, Step{Epoch: replication.Epoch(at)})
	}
	for mark, want := range map[replication.Mark]bool{
		{Position: 20, Epoch: 21}: false, {Position: 20}: false, {Position: 20, Epoch: 22}: true,
		{Position: 55, Epoch: 61}: false, {Position: 55}: false, {Position: 55, Epoch: 51}: true,
		{Position: 200}: false, {Position: 201}: true, {Position: 201, Epoch: 201}: true, {Position: 201, Epoch: 210}: false,
	} {
		if got := s.Contradicts(0, mark); got != want {
			t.Errorf("%+v: contradicted is %v", mark, got)
		}
	}
}
