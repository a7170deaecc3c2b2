package ledger

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// Every member must reach the same outcome from the same step, whichever program
// it runs and whenever it applies the step. So Apply takes every limit from the rules
// in the log, and any change to what a step does waits for a new version of them.
const (
	// firstVersion is in force until the log names another. Only its unapplied steps still run under it.
	firstVersion = 1
	// newestVersion is the newest that this program can follow. Raise it with any
	// change to newestRules or to an outcome, unless no release has it yet.
	newestVersion = 2
)

// rules are the version of the ledger's logic, and every limit that decides an outcome.
type rules struct {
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
}

// firstRules are those of release 92966d8, which wrote none to its log. They never change.
var firstRules = rules{
	Version:    firstVersion,
	Quota:      Quota{Hashes: 10_000_000_000_000, Contexts: 200_000_000, Crowding: 260_000, Ads: 100_000_000},
	Publishers: 10_000, Candidates: 8, Announced: 16, NameSize: 256,
	History: 1024, ExtendedBytes: 4 << 20, SpreadWindow: 1 << 26,
}

// newestRules are what this program proposes when it leads. They decide nothing until they are in the log.
func newestRules() rules {
	return rules{
		Version:    newestVersion,
		Quota:      DefaultQuota,
		Publishers: MaxPublishers, Candidates: MaxCandidates, Announced: 16, NameSize: MaxNameSize,
		History: 1024, ExtendedBytes: 4 << 20, SpreadWindow: 1 << 26,
	}
}

func (r *rules) code(c *coder) {
	number(c, &r.Version)
	r.Quota.code(c)
	for _, limit := range []*uint64{
		&r.Publishers, &r.Candidates, &r.Announced, &r.NameSize, &r.History, &r.ExtendedBytes, &r.SpreadWindow,
	} {
		number(c, limit)
	}
}

// rules returns those in force.
func (s *state) rules() *rules {
	if s.inForce == nil {
		s.inForce = new(firstRules)
		s.load(key(rulesSpace), s.inForce)
	}
	return s.inForce
}

// Rules implements control.Ledger.
func (Ledger) Rules() control.Rules {
	return control.Rules{Version: newestVersion, Limits: encode(new(newestRules()))}
}

// Adopt implements control.Ledger.
func (Ledger) Adopt(t table.Writer, next control.Rules) error {
	var r rules
	if err := decode(next.Limits, &r); err != nil {
		return fmt.Errorf("the limits of version %d of the rules: %w", next.Version, err)
	}
	s := newState(t)
	t.Set(key(rulesSpace), next.Limits)
	t.Set(key(globalsSpace), encode(new(s.globals())))
	return nil
}
