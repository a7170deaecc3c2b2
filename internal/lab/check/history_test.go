package check

import (
	"bytes"
	"encoding/json"
	"errors"
	"maps"
	"testing"

	"github.com/hushdex/hushdex/internal/synth"
)

func TestReplayJudgesByTheOrderOfLines(t *testing.T) {
	r := newRig(t, standard, Options{})
	ad := r.world.Base[0]
	r.ingest(ad)
	h := own(ad)

	var file bytes.Buffer
	history := NewHistory(&file, standard)
	history.Released(ad)
	early := history.Asked("early", h)
	history.Acknowledged(ad)
	late := history.Asked("late", h)
	history.Note("a fault")
	early(Answer{}, nil)
	late(Answer{}, nil)
	history.Asked("right", h)(r.lookup(h), nil)
	history.Asked("refused", h)(Answer{}, errors.New("overloaded"))
	if err := history.Close(); err != nil {
		t.Fatal(err)
	}

	review, err := Replay(bytes.NewReader(file.Bytes()))
	if err != nil || review.Answered != 3 || review.Failed != 1 || !maps.Equal(review.Faults.Wrong, map[Kind]uint64{Missing: 1}) {
		t.Fatalf("%+v, %v", review, err)
	}
	if _, err := Replay(bytes.NewReader(file.Bytes()[:file.Len()-4])); err == nil {
		t.Fatal("a history that was cut short passed")
	}
}

func FuzzReplay(f *testing.F) {
	w := synth.New(standard)
	f.Add([]byte(`[{"type":"released","provider":2},{"type":"asked","lookup":1},{"type":"answered","lookup":1}]`))
	f.Add([]byte(`[{"type":"acknowledged","provider":-1,"seq":99999}]`))
	f.Fuzz(func(_ *testing.T, data []byte) {
		var events []event
		if json.Unmarshal(data, &events) != nil {
			return
		}
		p := replay{checker: New(synth.NewProgress(w), Options{}), open: map[uint64]asked{}}
		for _, e := range events {
			if p.take(e) != nil {
				return
			}
		}
	})
}

func TestAHistoryThatCapsWholeAnswersIsStillRead(t *testing.T) {
	r := newRig(t, synth.Config{Providers: 1, Crowd: 4 * 70}, Options{})
	r.ingest(r.world.Crowd...)
	records, _ := json.Marshal(r.lookup(synth.Crowded).Records[:4*contextCap])
	p, e := replay{checker: r.checker, open: map[uint64]asked{1: {event{Hash: synth.Crowded}, r.checker.Begin()}}}, event{}
	if err := json.Unmarshal([]byte(`{"type":"answered","lookup":1,"answer":{"capped":true,"records":`+string(records)+`}}`), &e); err != nil {
		t.Fatal(err)
	}
	if err := p.take(e); err != nil || p.First != "" {
		t.Fatal(err, p.First)
	}
}
