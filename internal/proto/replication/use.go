package replication

import (
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/replication/panelpb"
)

// Use says how much each reader's key is used. A server reports its own, counting the lookups that reach it first.
// The leader's reply has only the Rate of each, summed over all servers, from which they divide floors and caps.
type Use struct {
	Readers []ReaderUse
	// Answering is how many lookups a second are answered now. Peak is the most that the whole cluster has been seen to answer.
	// Servers repeat it, so that it outlives a leader.
	Answering, Peak uint64
	// KeylessPart is set only in a reply. It is the rate that every server may grant of the cap for readers without a key.
	KeylessPart float64
}

// A ReaderUse counts one key's lookups.
type ReaderUse struct {
	ID index.ReaderID `json:"-"`
	// Rate is how many it asks a second now. The rest count since the server started.
	Rate    uint64 `json:"lookups_per_second"`
	Lookups uint64 `json:"lookups"`
	// OverCap and Refused are those of them that were refused for its cap, and for any other reason.
	OverCap uint64 `json:"refused_over_cap"`
	Refused uint64 `json:"refused_otherwise"`
}

// proto takes nil too.
func (u *Use) proto() *panelpb.Use {
	if u == nil {
		return nil
	}
	return &panelpb.Use{Answering: u.Answering, Peak: u.Peak, KeylessPart: u.KeylessPart, Readers: each(u.Readers, func(r ReaderUse) *panelpb.ReaderUse {
		return &panelpb.ReaderUse{Id: uint64(r.ID), Rate: r.Rate, Lookups: r.Lookups, OverCap: r.OverCap, Refused: r.Refused}
	})}
}

func useOf(m *panelpb.Use) *Use {
	if m == nil {
		return nil
	}
	return &Use{Answering: m.Answering, Peak: m.Peak, KeylessPart: m.KeylessPart, Readers: each(m.Readers, func(r *panelpb.ReaderUse) ReaderUse {
		return ReaderUse{index.ReaderID(r.GetId()), r.GetRate(), r.GetLookups(), r.GetOverCap(), r.GetRefused()}
	})}
}

func encodeReaders(r *index.Readers) []byte {
	if r == nil {
		return nil
	}
	return r.Append(nil)
}

// decodeReaders returns nil for a list that is absent or damaged, which lets nobody in.
func decodeReaders(encoded []byte) *index.Readers {
	r := codec.NewReader(encoded)
	if readers := index.ReadReaders(r); r.Close() == nil {
		return &readers
	}
	return nil
}
