package client

import (
	"cmp"
	"errors"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// maxSplits lets a bucket that some provider has crowded come in 16 parts. Depth has no limit
// of its own, or a provider would need only keys that share a few more bits than the bucket.
const maxSplits = 15

// A split fetches a bucket that is too large for one answer, part after part. It asks for every part, in key
// order, and waits for them all, so that neither its traffic nor its timing shows which part has the key.
// So Options.MaxPrefixBits need not bound its parts. It fails if any part does, unless the first answer had the key's entries.
type split struct {
	whole *call

	mu sync.Mutex
	// todo holds the parts not yet asked for, the next one last. open counts those asked for and not finished.
	todo    []lookup.Query
	open    int
	splits  int
	records []Record
	err     error
	// answered is set if the first answer withheld only other keys. Records are then from that.
	answered bool
}

// halve goes on with the two halves of what l asked for, and reports whether that is allowed.
// A pin forbids it: no answer may change the length of a pinned reader's prefix.
// If l got an answer that withholds some keys, answer opens that.
func (l *call) halve(answer func() ([]Record, error)) bool {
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
	first := allowed && l == s.whole && answer != nil
	if first {
		s.open++
	}
	s.mu.Unlock()
	if !allowed {
		return false
	}
	s.askNext()
	if l != s.whole {
		l.finish(nil, nil)
	} else if first {
		s.addFirst(answer())
	}
	return true
}

// addFirst takes what the answer for the whole bucket opened to.
func (s *split) addFirst(records []Record, err error) {
	if errors.Is(err, errWithheld) {
		s.add(nil, nil)
		return
	}
	s.mu.Lock()
	s.records, s.err, s.answered = records, err, true
	s.mu.Unlock()
	s.add(nil, nil)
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
	s.open--
	if !s.answered {
		s.records, s.err = append(s.records, records...), cmp.Or(s.err, err)
	}
	last := s.open == 0
	s.mu.Unlock()
	if last && s.err != nil {
		s.whole.finish(nil, s.err)
	} else if last {
		s.whole.finish(s.records, nil)
	}
}
