package wire

import (
	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// Every member must reach the same outcome from the same step, whichever program
// it runs and whenever it applies the step. So Apply takes every limit from the rules
// in the log, and any change to what a step does waits for a new version of them.
//
// newestVersion is the newest that this program can follow. Raise it with any change to NewestRules or to an
// outcome, unless no release has it yet. The ledger follows version 7 too, and asks State.Under where the two differ.
// Package rules6 follows the earlier ones.
const newestVersion = version.Program

// A RuleSet is the version of the ledger's logic, and every limit that decides an outcome.
type RuleSet struct {
	Version uint64
	// Quota holds unless the operator sets another.
	Quota operator.Quota
	// Publishers bounds the publishers that an open index follows beyond its allow list.
	Publishers uint64
	// Candidates and Announced bound the announced addresses and advertisements kept for one publisher.
	Candidates, Announced uint64
	// NameSize bounds a CID or a peer ID that comes unsigned.
	NameSize uint64
	// History bounds a provider's steps that are not known to be visible. The
	// next is refused: dropping a milestone could make LastAdvertisement go back.
	History uint64
	// ExtendedBytes bounds all the extended providers of a provider's contexts, since /providers lists them.
	ExtendedBytes uint64
	// SpreadWindow is the total at which a provider's counts per region are halved, so
	// that a long honest past buys no more than 2 × SpreadWindow / regions entries.
	SpreadWindow uint64

	// Addrs bounds the bytes of a provider's own addresses.
	Addrs uint64
	// ProviderExtension and ContextExtension bound the bytes of one set of extended providers.
	ProviderExtension, ContextExtension uint64
	// Classes bounds those of a provider's live contexts.
	Classes uint64
	// DenseKeys of a provider's keys may not lie DenseFactor times closer together than the rest.
	DenseKeys, DenseFactor uint64
	// One in 2^SampleBits of a provider's entries is sampled, or none if it is 0.
	SampleBits uint64

	// RecentAds is how many of a chain's last advertisements keep their rows, whatever became of their content.
	RecentAds uint64
	// SweepShare starts a sweep when the rows that have changed are over one in so many of those kept.
	SweepShare uint64
	// SweepRows bounds what one step of a sweep reads.
	SweepRows uint64
	// RefreshRows and RefreshBytes bound what one step of a refresh reads, and what it sends to nodes.
	RefreshRows, RefreshBytes uint64
	// SweepBytes bounds the size of what one step of a sweep reads, unless it is 0.
	SweepBytes uint64
	// TextSize bounds an address, a reason or a place in an advertisement's entries.
	TextSize uint64
	// UnclassedBytes bounds the records of a provider's contexts that have extended providers and no class.
	UnclassedBytes uint64
	// SmallTiers, in rising order, bound the entries of a small context unless the operator does. SmallRecord bounds its sealed record.
	SmallTiers  []SmallTier
	SmallRecord uint64
	// CopySampleBits is SampleBits for the entries of small contexts.
	CopySampleBits uint64
	// QueuedMarks bounds the advertisements that a chain marks as queued before it next reaches its head. It may then have as many waypoints more.
	QueuedMarks uint64
	// SharedFrom is how far a region must be past twice the even share before a key that several contexts share counts once there.
	// In the sample, SharedWeight entries of such a key count as one. If either is 0, every entry counts.
	SharedFrom, SharedWeight uint64
}

// NewestRules are what this program proposes when it leads. They decide nothing until they are in the log.
func NewestRules() RuleSet {
	return RuleSet{
		Version:    newestVersion,
		Quota:      DefaultQuota,
		Publishers: MaxPublishers, Candidates: MaxCandidates, Announced: MaxAnnounced, NameSize: MaxNameSize,
		History: 1024, ExtendedBytes: 4 << 20, SpreadWindow: 1 << 26,
		Addrs: 4 << 10, ProviderExtension: 4 << 10, ContextExtension: 2 << 10, Classes: index.MaxClasses,
		// Honest keys do this less than once in 10^21 tries.
		DenseKeys: 16, DenseFactor: 64,
		// Twice the default crowding quota gives 20 samples, just over DenseKeys. A node reads that many entries in 7 ms.
		SampleBits: 12,
		RecentAds:  10_000, SweepShare: 8, SweepRows: 256, RefreshRows: 4096, RefreshBytes: 1 << 20,
		SweepBytes: 4 << 20, TextSize: maxTextSize, UnclassedBytes: 48 << 10,
		// A gateway of 2 GiB holds the records of 2 million contexts. journal/small-contexts.md has the measurements.
		SmallTiers: []SmallTier{{0, 16}, {2_000_000, 128}, {50_000_000, 1024}}, SmallRecord: 1024,
		// DenseKeys samples stand for 2,048 copies. Those take at most what the entries of twice the default crowding quota do.
		CopySampleBits: 7,
		QueuedMarks:    1 << 20,
		// The default crowding quota then admits one block in 2 million contexts. A node reads all entries of a key at once.
		SharedFrom: 20_000, SharedWeight: 32,
	}
}

func (r *RuleSet) Code(c *coding.Coder) {
	coding.Number(c, &r.Version)
	r.Quota.Code(c)
	for _, limit := range []*uint64{
		&r.Publishers, &r.Candidates, &r.Announced, &r.NameSize, &r.History, &r.ExtendedBytes, &r.SpreadWindow,
		&r.Addrs, &r.ProviderExtension, &r.ContextExtension, &r.Classes, &r.DenseKeys, &r.DenseFactor,
		&r.RecentAds, &r.SweepShare, &r.SweepRows, &r.RefreshRows, &r.RefreshBytes,
	} {
		coding.Number(c, limit)
	}
	if c.Has(coding.Second) {
		coding.Number(c, &r.SampleBits)
	}
	if c.Has(coding.Fourth) {
		coding.Number(c, &r.SweepBytes)
		coding.Number(c, &r.TextSize)
		coding.Number(c, &r.UnclassedBytes)
	}
	if c.Has(coding.Fifth) {
		coding.List(c, &r.SmallTiers, coding.Record)
		coding.Number(c, &r.SmallRecord)
		coding.Number(c, &r.CopySampleBits)
		coding.Number(c, &r.QueuedMarks)
	}
	if c.Has(coding.Sixth) {
		coding.Number(c, &r.SharedFrom)
		coding.Number(c, &r.SharedWeight)
	}
}

// Encode returns r as it stands in the log.
func (r RuleSet) Encode() control.Rules {
	return control.Rules{Version: r.Version, Limits: coding.Encode(&r)}
}

// Opening is how many of a chain's first advertisements keep their rows. Later rules may lower it, but not raise it.
func (r *RuleSet) Opening() uint64 { return r.RecentAds / 10 }

// A SmallTier gives the most entries of a small context, in an index with at least so many live contexts.
type SmallTier struct{ Contexts, Entries uint64 }

func (t *SmallTier) Code(c *coding.Coder) {
	coding.Number(c, &t.Contexts)
	coding.Number(c, &t.Entries)
}

// MaxSmallLimit bounds the limit that an operator may set. The records of one context then take up to 16 MiB.
const MaxSmallLimit = 16384

// RecordSize returns a little more than the size of the sealed record of a context without extended providers.
func RecordSize(contextID, metadata []byte) int {
	return 128 + len(contextID) + 2*len(metadata) // format ipni has the metadata twice
}
