package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/archive"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/logstate"
	"github.com/hushdex/hushdex/internal/index"
)

// An Event is a command in the archived log, or what one step did for one provider.
type Event struct {
	// Time is when it was archived.
	Time     time.Time `json:"time"`
	Position uint64    `json:"position"`
	// Text may hold an operator's words.
	Text string `json:"text"`
}

// ListLog tells Out how far back a restore can go, and gives show each event since then, or since a later point.
func (r ArchiveRestore) ListLog(ctx context.Context, since archive.Point, show func(Event) error) error {
	tail, err := r.unlock(ctx)
	if err != nil {
		return err
	}
	first, err := r.Archive.Earliest(ctx, tail)
	if err != nil {
		return err
	}
	fmt.Fprintf(r.Out, "The index can be restored to %s.\n", archive.DescribeRange(first, tail))
	after := first.Through()
	if !since.Before(first) {
		if after, first, err = r.Archive.Find(ctx, first, tail, since); err != nil {
			return err
		}
	}
	var refused refusals
	for s, err := range r.Archive.Segments(ctx, first.Number, tail.Number) {
		if err == nil {
			err = listSegment(s, after, &refused, show)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

func listSegment(s archive.Segment, after uint64, refused *refusals, show func(Event) error) error {
	changes, err := s.Changes()
	for _, change := range changes {
		at := uint64(change.Position)
		e := s.Entries[at-s.After-1]
		if refused.take(change.Position, e) || at <= after || !logstate.IsKind(e.Data, logstate.KindStep) {
			continue
		}
		texts, err := describeStep(e, change.Change)
		if err != nil {
			return fmt.Errorf("read position %d in %s: %w", at, s.Name(), err)
		}
		for _, text := range texts {
			if err := show(Event{s.Written(), at, text}); err != nil {
				return err
			}
		}
	}
	return err
}

func describeStep(e *archive.Entry, change index.Change) ([]string, error) {
	record, err := logstate.Decode(e.Data)
	if err != nil {
		return nil, err
	}
	logged, err := wire.ReadLogged(record.(logstate.Step).Command)
	switch command := logged.Command.(type) {
	case *wire.Advance:
		if change.Empty() {
			return nil, err
		}
		return append(describeAdvance(command), describeEffects(fmt.Sprint("publisher ", command.Publisher), change, len(command.Ops) > 0)...), err
	case fmt.Stringer:
		return []string{"operator: " + DescribeCommand(logged)}, err
	}
	return describeEffects("catalog", change, false), err
}

// describeEffects has lines for what no advertisement accounts for, such as a deletion for silence or the swap of a rebuild.
func describeEffects(by string, change index.Change, advertised bool) (lines []string) {
	for _, number := range change.RemovedProviders {
		lines = append(lines, fmt.Sprintf("%s: provider number %d deleted, with all its contexts", by, number))
	}
	for _, p := range change.Providers {
		if p.Hidden {
			lines = append(lines, fmt.Sprintf("%s: provider number %d hidden", by, p.Number))
		} else if !advertised {
			lines = append(lines, fmt.Sprintf("%s: provider number %d shown or updated", by, p.Number))
		}
	}
	if len(change.Removed) > 0 && !advertised {
		lines = append(lines, fmt.Sprintf("%s: %d contexts removed", by, len(change.Removed)))
	}
	return lines
}

// DescribeCommand returns an operator's command, with its reason.
func DescribeCommand(command wire.Logged) string {
	if command.Reason == "" {
		return fmt.Sprint(command.Command)
	}
	return fmt.Sprintf("%v (%s)", command.Command, command.Reason)
}

// describeAdvance has a line for each provider.
func describeAdvance(step *wire.Advance) (lines []string) {
	type tally struct {
		provider         peer.ID
		first            cid.Cid
		others, removals int
	}
	var tallies []tally
	for _, op := range step.Ops {
		if !op.Action.Changes() || op.Continues {
			continue
		}
		i := slices.IndexFunc(tallies, func(t tally) bool { return t.provider == op.Ad.Provider })
		if i < 0 {
			i, tallies = len(tallies), append(tallies, tally{provider: op.Ad.Provider, first: op.Ad.CID})
		}
		if op.Ad.Remove {
			tallies[i].removals++
		} else {
			tallies[i].others++
		}
	}
	for _, t := range tallies {
		line := fmt.Sprintf("provider %s: %d added or updated, %d removed, from advertisement %s", t.provider, t.others, t.removals, t.first)
		if step.Publisher != t.provider {
			line += fmt.Sprint(", published by ", step.Publisher)
		}
		lines = append(lines, line)
	}
	return lines
}
