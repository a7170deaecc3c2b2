package scan

import (
	"github.com/hushdex/hushdex/internal/index/envelope"
	"github.com/hushdex/hushdex/internal/node/replica"
	"github.com/hushdex/hushdex/internal/node/store"
	"github.com/hushdex/hushdex/internal/platform/yield"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// noncesAtOnce bounds the bytes of records that are in memory only for their nonces.
const noncesAtOnce = 512 << 10

// writeNonces adds the matches with only the start of their contexts' records. The rest is
// work, which a small budget counts, but it is never sent and so cannot make an answer too large.
func (s *Scanner) writeNonces(records *replica.Records, chosen *selection, maxSize int) error {
	s.heads = s.heads[:0]
	marked := markers{denied: chosen.denied}
	var done yield.Counter
	for matches, read := s.buf.Matches, 0; len(matches) > 0; {
		n, size := 0, 0
		for ; n < len(matches) && size < noncesAtOnce; n++ {
			size += int(matches[n].ContextSize)
		}
		read += size
		s.cost = max(s.cost, read/BytesPerEntry)
		if read > maxSize && maxSize < lookup.MaxBucketSize {
			return ErrOverBudget
		}
		if _, err := records.Read(matches[:n], func(*store.Match) bool { return true }, size, &s.buf); err != nil {
			return err
		}
		for _, m := range matches[:n] {
			marked.writeBefore(&s.writer, &m.Key)
			start := len(s.heads)
			s.heads = envelope.AppendHead(s.heads, m.Context)
			s.writer.Add(&lookup.Entry{Key: m.Key, Value: m.Value, Context: s.heads[start:], Provider: []byte{}})
		}
		if s.writer.Len() > maxSize {
			return exceeded(maxSize == lookup.MaxBucketSize)
		}
		matches = matches[n:]
		done.Add(n)
	}
	marked.writeBefore(&s.writer, nil)
	return nil
}
