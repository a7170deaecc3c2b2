package admin

import (
	"context"
	"errors"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/control"
)

// CheckReindexed lists what a closed index lacks, and then fails unless forced. It returns the position by which the rest is back.
func CheckReindexed(ctx context.Context, catalog *control.Client, force, acceptRollback bool, out io.Writer) (index.Position, error) {
	status, err := wire.Promise(catalog.Status)(ctx)
	if err != nil || !status.Closed {
		return 0, err
	}
	if status.Undone != "" && !acceptRollback { // The catalog would refuse too, but only after force has skipped what is missing.
		return 0, errors.New(status.Undone)
	}
	c := wire.Client{Catalog: wire.Blocking(catalog)}
	workers, err := awaitWorkersNotes(ctx, catalog)
	if err != nil {
		return 0, err
	}
	unknown, err := unknownPublishers(ctx, c, workers.Ingested) // first, since one that turns up meanwhile is then among the shortfalls
	if err != nil {
		return 0, err
	}
	missing, through, err := c.Shortfalls(ctx)
	if missing = append(missing, unknown...); err != nil {
		return 0, err
	}
	for _, f := range missing {
		fmt.Fprintf(out, "Not back: %s: %q\n", f.Peer, f.Reason)
	}
	switch {
	case len(workers.IngestedUnknown) > 0 && !force:
		return 0, fmt.Errorf("the workers %q have not said which publishers they have read, and may know of some that the backup lacks; "+
			"start them with their folders, or give up each with `hushdex ingest forget NAME`", workers.IngestedUnknown)
	case len(status.Importing) > 0 && !force:
		return 0, fmt.Errorf("the import from %q was unfinished before the restore: run `hushdex provider import` again, or give it up with --force", status.Importing)
	case len(missing) == 0:
		_, err := c.Send(time.Now(), &operator.Command{Verb: operator.Open})(ctx)
		return through, err
	case !force:
		return 0, fmt.Errorf("the content of some providers is not back yet, as listed above, such as that of %s; wait, or open without it with --force", missing[0].Peer)
	}
	return openByForce(ctx, c, unknown, out)
}

// awaitWorkersNotes returns the roster once every running worker has given its notes, which even a forced opening must heed.
func awaitWorkersNotes(ctx context.Context, catalog *control.Client) (control.Roster, error) {
	const timeout = 10 * time.Second
	for deadline := time.Now().Add(timeout); ; time.Sleep(pollPeriod) {
		roster, err := wire.Promise(func(done func(control.Roster, error)) { catalog.Join(control.Joining{}, done) })(ctx)
		i := slices.IndexFunc(roster.Workers, func(w control.Worker) bool { return slices.Contains(roster.IngestedUnknown, w.Name) })
		if err != nil || i < 0 {
			return roster, err
		}
		if time.Now().After(deadline) {
			return roster, fmt.Errorf("worker %q is running, but has yet to tell the catalog which publishers it has read: "+
				"check `hushdex status` and that worker's log, and try again", roster.Workers[i].Name)
		}
	}
}

// openByForce lets into answers what is back of each provider whose chains have caught up, and names the others.
func openByForce(ctx context.Context, c wire.Client, unknown []wire.Shortfall, out io.Writer) (index.Position, error) {
	for _, f := range unknown {
		if _, err := c.Send(time.Now(), &operator.Command{Verb: operator.Await, Peer: f.Peer})(ctx); err != nil {
			return 0, err
		}
	}
	at, err := c.Send(time.Now(), &operator.Command{Verb: operator.Skip})(ctx)
	if err != nil {
		return 0, err
	}
	providers, err := c.Providers(ctx)
	for _, p := range providers {
		if p.Held {
			fmt.Fprintf(out, "Left out of answers: %s, since it may have removed content. It returns once its chains have caught up, "+
				"or with `hushdex provider accept-rollback %[1]s`.\n", p.ID)
		}
	}
	return at, err
}

// AcceptRollback shows a provider as it is, although a restore has left its chains short of where they had been.
func (o Operator) AcceptRollback(ctx context.Context, id peer.ID) error {
	at, err := o.ledger().Send(time.Now(), &operator.Command{Verb: operator.AcceptRollback, Peer: id})(ctx)
	if err != nil {
		return err
	}
	return o.awaitShown(ctx, at)
}

// unknownPublishers returns those whose chains some worker has read, and that came after the restored files were saved.
func unknownPublishers(ctx context.Context, c wire.Client, read []string) (unknown []wire.Shortfall, err error) {
	for _, name := range read {
		id, err := peer.Decode(name)
		if err != nil {
			continue // A worker's file is damaged.
		}
		p, err := c.Publisher(ctx, id, true)
		if err != nil {
			return nil, err
		}
		recalled := p.CatchUp.IsBehind() && p.Contact.Position != 0 // and so among the shortfalls
		if p.Barred == "" && !recalled && !p.Head.Defined() && !p.Cursor.Defined() {
			unknown = append(unknown, wire.Shortfall{Peer: id, Reason: "a worker has read its chain, and the restored catalog knows none: it must announce again"})
		}
	}
	return unknown, nil
}
