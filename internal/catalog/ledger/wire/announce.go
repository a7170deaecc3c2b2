package wire

import (
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
)

// These go into the rules that this program proposes.
const (
	// MaxPublishers bounds the publishers that an open index follows beyond its allow list.
	MaxPublishers = 10_000
	// MaxCandidates bounds the announced addresses kept for one publisher.
	MaxCandidates = 32
	// MaxAnnounced bounds the announced advertisements in its Contact.
	MaxAnnounced = 16
	// MaxNameSize bounds a CID or a peer ID that comes unsigned. They usually have under 40 bytes.
	MaxNameSize = 256
)

// A Contact is what has been announced about a publisher. Announces are not
// signed, so it holds hints only, and a worker never needs a fence against it.
type Contact struct {
	// Position is that of the last announce, or of the last command that concerns the publisher.
	Position index.Position
	// Candidates are addresses to try, newest first.
	Candidates []string
	// Announced are advertisements, newest first.
	Announced []cid.Cid
	// Overflowed counts those that have left Announced before the chain had come to them, and the heads that were Sampled.
	Overflowed uint64
}

func (ct *Contact) Code(c *coding.Coder) {
	coding.Number(c, &ct.Position)
	coding.List(c, &ct.Candidates, coding.Text)
	coding.List(c, &ct.Announced, (*coding.Coder).CID)
	if c.Has(coding.Fifth) {
		coding.Number(c, &ct.Overflowed)
	}
}

// An Announce says that a publisher may have something new.
type Announce struct {
	Publisher peer.ID
	Ad        cid.Cid
	Addrs     []string
	// Open admits publishers that are not on the allow list.
	Open bool
	// Restored is set by a restore to an earlier point, for a chain that the original read later. Open then counts whatever the log's setting is.
	Restored bool
	// Followed is a worker's word that the chain had been followed to Ad before the index was restored.
	Followed bool
	// Forked goes with it, and is the chain's Progress.Forked of that time.
	Forked time.Time
}

func (*Announce) StepKind() uint8 { return announceKind }

func (a *Announce) Code(c *coding.Coder) {
	coding.Text(c, &a.Publisher)
	c.CID(&a.Ad)
	coding.List(c, &a.Addrs, coding.Text)
	if c.Has(coding.Seventh) {
		c.Flags(&a.Open, &a.Restored)
	} else {
		c.Flag(&a.Open)
	}
	if c.Has(coding.Sixth) {
		c.Flag(&a.Followed)
		if a.Followed {
			c.Time(&a.Forked)
		}
	}
}

// Check refuses an announce that is incomplete or too long.
func (a *Announce) Check(rules *RuleSet) *Refusal {
	if a.Publisher == "" || !a.Ad.Defined() || uint64(max(len(a.Publisher), a.Ad.ByteLen())) > rules.NameSize {
		return Refuse(Invalid, "an announce needs a publisher and an advertisement, each of at most %d bytes", rules.NameSize)
	}
	if rules.LongText(a.Addrs...) {
		return Refuse(Invalid, "an address may take %d bytes", rules.TextSize)
	}
	return nil
}

// Size returns about how many bytes it takes in a step.
func (a *Announce) Size() int {
	size := len(a.Publisher) + a.Ad.ByteLen() + 8
	for _, addr := range a.Addrs {
		size += len(addr) + 2
	}
	return size
}

// MaxAnnounces keeps the time of Announces in the ledger to a few milliseconds.
const MaxAnnounces = 256

// Announces are several in one step, oldest first, none of which is Followed. If one is refused, so are all.
type Announces []Announce

func (*Announces) StepKind() uint8 { return announcesKind }

func (all *Announces) Code(c *coding.Coder) { coding.List(c, (*[]Announce)(all), coding.Record) }

// A Sampled puts heads that a worker has seen into the ring. They are only places to fetch from, and count as no announce.
type Sampled struct {
	Publisher peer.ID
	// Heads are oldest first.
	Heads []cid.Cid
}

func (*Sampled) StepKind() uint8 { return sampledKind }

func (s *Sampled) Code(c *coding.Coder) {
	coding.Text(c, &s.Publisher)
	coding.List(c, &s.Heads, (*coding.Coder).CID)
}
