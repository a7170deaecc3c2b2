package rules6

import (
	"fmt"
	"unicode/utf8"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/legacy"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// Version is the last of the rules that this package follows. Package legacy follows those before fifthVersion.
const Version = sixthVersion

const (
	// fifthVersion is that of release 949f21bb.
	fifthVersion = 5
	sixthVersion = 6
)

// A RuleSet is the version of the ledger's logic, and every limit that decides an outcome.
type RuleSet struct {
	Version uint64
	// Quota holds unless the operator sets another.
	Quota Quota
	// Publishers bounds the publishers that an open index follows beyond its allow list.
	Publishers uint64
	// Candidates and Announced bound the announced addresses and advertisements kept for one publisher.
	Candidates, Announced uint64
	// NameSize bounds a CID or a peer ID that comes unsigned.
	NameSize uint64
	// History bounds a provider's steps that are not known to be published. The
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
		Version:    Version,
		Quota:      DefaultQuota,
		Publishers: MaxPublishers, Candidates: MaxCandidates, Announced: 16, NameSize: MaxNameSize,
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

func (r *RuleSet) code(c *coder) {
	number(c, &r.Version)
	r.Quota.code(c)
	for _, limit := range []*uint64{
		&r.Publishers, &r.Candidates, &r.Announced, &r.NameSize, &r.History, &r.ExtendedBytes, &r.SpreadWindow,
		&r.Addrs, &r.ProviderExtension, &r.ContextExtension, &r.Classes, &r.DenseKeys, &r.DenseFactor,
		&r.RecentAds, &r.SweepShare, &r.SweepRows, &r.RefreshRows, &r.RefreshBytes,
	} {
		number(c, limit)
	}
	if c.has(secondEncoding) {
		number(c, &r.SampleBits)
	}
	if c.has(fourthEncoding) {
		number(c, &r.SweepBytes)
		number(c, &r.TextSize)
		number(c, &r.UnclassedBytes)
	}
	if c.has(fifthEncoding) {
		list(c, &r.SmallTiers, record)
		number(c, &r.SmallRecord)
		number(c, &r.CopySampleBits)
		number(c, &r.QueuedMarks)
	}
	if c.has(sixthEncoding) {
		number(c, &r.SharedFrom)
		number(c, &r.SharedWeight)
	}
}

// rules returns those in force. Release 92966d8 wrote none, and a query under it takes today's limits.
func (s *state) rules() *RuleSet {
	if s.inForce == nil {
		s.inForce = new(NewestRules())
		s.inForce.Version = 1
		s.inForce.SharedFrom, s.inForce.SharedWeight = 0, 0 // which earlier rules do not store
		s.load(key(rulesSpace), s.inForce)
	}
	return s.inForce
}

// under reports whether a version of the rules, or a later one, is in force.
func (s *state) under(version uint64) bool { return s.rules().Version >= version }

// unconverted reports whether the table is still as package legacy keeps it.
func (s *state) unconverted() bool { return !s.under(fifthVersion) }

// onlyReplays reports whether the table is still under the rules of an earlier release, so that only that release's steps count.
func (s *state) onlyReplays() bool { return !s.under(sixthVersion) }

// encoding returns that of commands and rows under the rules in force. A row's size can decide an outcome.
func (s *state) encoding() byte {
	if s.under(sixthVersion) {
		return sixthEncoding
	}
	return fifthEncoding
}

// Rules implements control.Ledger.
func (Ledger) Rules() control.Rules { return NewestRules().Encode() }

// Encode returns r as it stands in the log.
func (r RuleSet) Encode() control.Rules { return control.Rules{Version: r.Version, Limits: encode(&r)} }

// Adopt implements control.Ledger.
func (Ledger) Adopt(t table.Writer, next control.Rules) error {
	if next.Version <= legacy.Version {
		return legacy.Adopt(t, next)
	}
	var r RuleSet
	if err := decode(next.Limits, &r); err != nil {
		return fmt.Errorf("the limits of version %d of the rules: %w", next.Version, err)
	}
	if newState(t).unconverted() {
		if err := convert(t, &r); err != nil {
			return err
		}
	}
	refreshes := next.Version >= sixthVersion && !newState(t).under(sixthVersion)
	if t.Set(key(rulesSpace), next.Limits); refreshes {
		forgetDensest(t)
		refreshForSixthRules(t)
	}
	return nil
}

// refreshForSixthRules has a refresh mark the contexts that mislead IPNI's own reader, and free the classes that noise has filled, if there may be any.
func refreshForSixthRules(t table.Writer) {
	x, found := restoring(t), false
	x.scan(key(extensionSpace), "", func(rest string, _ []byte) bool {
		found = !utf8.ValidString(rest[orderedSize:])
		return !found
	})
	x.scan(key(providerSpace), "", func(id string, _ []byte) bool {
		if p := x.provider(peer.ID(id)); p.Opaque && p.Classes.live() > x.rules().Classes/2 {
			x.editProvider(peer.ID(id)).Merged, found = true, true
		}
		return true
	})
	if !found {
		return
	}
	x.global.Refresh.restart(x.at)
	x.commit()
}
