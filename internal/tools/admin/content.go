package admin

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/tools/hashlist"
)

// takedownsUnderWay hides the round trips of a long list, and leaves the log room for others' steps.
const takedownsUnderWay = 8

// ContentOf returns each hash of some items once, as the ledger takes them.
func ContentOf(items []hashlist.Item) []wire.Content {
	content := make([]wire.Content, len(items))
	for i, item := range items {
		content[i] = wire.Content{Key: seal.ContentHash(item.Hash).Second().Key(), Name: item.Text}
	}
	slices.SortFunc(content, func(a, b wire.Content) int { return a.Key.Compare(b.Key) })
	return slices.CompactFunc(content, func(a, b wire.Content) bool { return a.Key == b.Key })
}

// TakeDown denies what ContentOf returned, or allows it again. It is safe to repeat.
func (o Operator) TakeDown(ctx context.Context, content []wire.Content, deny bool) error {
	var waits []func(context.Context) (index.Position, error)
	var last index.Position
	for steps := slices.Collect(slices.Chunk(content, wire.MaxTakedown)); len(steps)+len(waits) > 0; waits = waits[1:] {
		for ; len(steps) > 0 && len(waits) < takedownsUnderWay; steps = steps[1:] {
			waits = append(waits, o.ledger().Send(time.Now(), &wire.Takedown{Deny: deny, Content: steps[0]}))
		}
		at, err := waits[0](ctx)
		if err != nil && len(content) > wire.MaxTakedown {
			return fmt.Errorf("part of the list may have been recorded, and the command is safe to repeat: %w", err)
		} else if err != nil {
			return err
		}
		last = max(last, at)
	}
	return o.awaitShown(ctx, last)
}
