package diskio

import (
	"log/slog"
	"sync"
	"testing"
)

func TestReadsThatFindTheRingFullTakeNoThreads(t *testing.T) {
	f, _ := written(t, Disk, maxSector)
	var waiting sync.WaitGroup
	q := NewQueue(func(reads []*Read) { waiting.Add(-len(reads)) }, slog.New(slog.DiscardHandler))
	defer q.Close()
	if f.sector == 1 || !q.hasRing() {
		t.Skip("needs direct reads and AIO")
	}
	reads := make([]*Read, 4*ringSize)
	for i := range reads {
		reads[i] = &Read{File: f, Size: 1}
	}
	r := q.ring
	r.mu.Lock()
	slots := r.free
	r.free = nil
	r.mu.Unlock()

	waiting.Add(len(reads))
	q.Submit(reads, nil)
	r.mu.Lock()
	if len(r.refused) != len(reads) {
		t.Errorf("%d of %d reads wait for the ring", len(r.refused), len(reads))
	}
	r.free = slots
	r.mu.Unlock()
	r.ringIfFreed()
	waiting.Wait()
}
