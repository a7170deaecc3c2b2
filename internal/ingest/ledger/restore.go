package ledger

import (
	"github.com/hushdex/hushdex/internal/table"
)

// ForgetIngested makes a restored table ingest every chain again from its start.
// It keeps what cannot be fetched: the operator's policy and skips, and who the
// publishers are and where they were reached.
func ForgetIngested(t table.Writer) {
	s := newState(t)
	s.scan(key(chainSpace), "", func(publisher string, value []byte) bool {
		var old Chain
		mustDecode(value, &old)
		t.Set(key(chainSpace, publisher), encode(&Chain{Epoch: old.Epoch, Progress: Progress{Addrs: old.Addrs}}))
		return true
	})
	s.scan(key(markSpace), "", func(rest string, value []byte) bool {
		var m mark
		if mustDecode(value, &m); m.Kind != markSkipped {
			t.Delete(key(markSpace, rest))
		}
		return true
	})
	for _, space := range []byte{appliedSpace, providerSpace, contextSpace, extensionSpace, linkSpace} {
		t.DeleteRange(key(space), table.PrefixEnd(key(space)))
	}
}
