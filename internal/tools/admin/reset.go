package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// Reset has a provider's entries fetched and sent again. That changes no answer, so it does not wait for them.
func (o Operator) Reset(ctx context.Context, id peer.ID) error {
	_, err := o.ledger().Send(time.Now(), &operator.Command{Verb: operator.Reset, Peer: id})(ctx)
	return err
}

// CancelRebuild discards the rebuild of a provider, and of all that were named with it.
func (o Operator) CancelRebuild(ctx context.Context, id peer.ID) error {
	_, err := o.ledger().Send(time.Now(), &operator.Command{Verb: operator.CancelRebuild, Peer: id})(ctx)
	return err
}

// Rebuild has providers' chains read anew, and waits until lookups show the result in place of what they had.
// If that needs the operator's word and accept is not set, it writes the differences to out, and fails.
func (o Operator) Rebuild(ctx context.Context, ids []peer.ID, accept bool, out io.Writer) error {
	at, err := o.ledger().Send(time.Now(), &operator.Command{Verb: operator.Reset, Peer: ids[0], Others: ids[1:], Forget: true, Accept: accept})(ctx)
	if err != nil {
		return err
	}
	for deadline := time.Now().Add(o.Wait); ; {
		status, err := o.ledger().Rebuild(ctx, ids[0])
		switch {
		case errors.Is(err, control.ErrUnavailable):
			status.Reason = err.Error()
		case err != nil:
			return fmt.Errorf("%w: %w", ErrRecorded, err)
		case status.SwappedAt >= at:
			o.Wait = max(time.Until(deadline), publicationGrace)
			return o.awaitShown(ctx, status.SwappedAt)
		case status.State == "":
			return errors.New("the rebuild was discarded before its swap, by --cancel, a deletion for silence or a reindex")
		case status.State == wire.NeedsAcceptance:
			writeDifferences(out, status)
			return fmt.Errorf("%w, but only once you accept it: %s", ErrRecorded, status.Reason)
		}
		if time.Now().After(deadline) {
			return fmt.Errorf("%w, but after %v lookups still show the old content: %q. Repeat this command to wait again, or see `hushdex provider status %s`",
				ErrRecorded, o.Wait, status.Reason, ids[0])
		}
		select {
		case <-ctx.Done():
			return fmt.Errorf("%w: %w", ErrRecorded, ctx.Err())
		case <-time.After(pollPeriod):
		}
	}
}

// publicationGrace is the least wait for a swap that has been made. Repeating the command would start another rebuild.
const publicationGrace = 2 * time.Second

func writeDifferences(out io.Writer, status wire.RebuildStatus) {
	for _, difference := range status.Differences {
		fmt.Fprintf(out, "Differs: %s\n", difference)
	}
	if len(status.Differences) == wire.MaxDifferences {
		fmt.Fprintf(out, "Only the first %d are listed.\n", wire.MaxDifferences)
	}
}
