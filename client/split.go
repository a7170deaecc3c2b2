package client

import (
	"sync"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// maxSplits lets a bucket that some provider has crowded come in 16 parts. Depth has no limit
// of its own, or a provider would need only keys that share a few more bits than the bucket.
const maxSplits = 15

// A split fetches a bucket that is too large for one answer, part after part. It asks for every part, in key
// order, and fails if any does, so that neither its traffic nor its outcome shows which part has the key.
// So Options.MaxPrefixBits need not bound its parts.
type split struct {
	whole *call

	mu sync.Mutex
	// todo holds the parts not yet asked for, the next one last. open counts those asked for and not finished.
	todo    []lookup.Query
	open    int
	splits  int
	records []Record
	err     error
}

// halve goes on with the two halves of what l asked for, and reports whether that is allowed.
// A pin forbids it: no answer may change the length of a pinned reader's prefix.
func (l *call) halve() bool {
	q, s := l.asked, l.split
	if s == nil {
		s = &split{whole: l}
	}
	if l.all || l.client.pin != nil || q.Bits == index.KeyBits {
		return false
	}
	lower := lookup.Query{Key: q.Key, Bits: q.Bits + 1}
	upper := lower
	upper.Key[q.Bits/8] |= 0x80 >> (q.Bits % 8)
	s.mu.Lock()
	s.splits++
	allowed := s.splits <= maxSplits
	if allowed {
		s.todo = append(s.todo, upper, lower)
	}
	s.mu.Unlock()
	if !allowed {
		return false
	}
	s.askNext()
	if l != s.whole {
		l.finish(nil, nil)
	}
	return true
}

// askNext comes before a part is opened, which takes longer if the key is in it.
func (s *split) askNext() {
	s.mu.Lock()
	n := len(s.todo)
	if n == 0 {
		s.mu.Unlock()
		return
	}
	q := s.todo[n-1]
	s.todo, s.open = s.todo[:n-1], s.open+1
	s.mu.Unlock()
	w := s.whole
	part := &call{client: w.client, hash: w.hash, key: w.key, done: s.add, deadline: w.deadline, resized: true, split: s}
	w.client.pending.Add(1)
	part.send(&part.first, q)
}

func (s *split) add(records []Record, err error) {
	s.mu.Lock()
	s.records, s.open = append(s.records, records...), s.open-1
	if s.err == nil {
		s.err = err
	}
	last := s.open == 0
	s.mu.Unlock()
	if last && s.err != nil {
		s.whole.finish(nil, s.err)
	} else if last {
		s.whole.finish(s.records, nil)
	}
}
