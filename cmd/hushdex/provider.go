package main

import (
	"context"
	"errors"
	"fmt"
	"io"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/tools/admin"
)

const skipHelp = `Give up the first of these that a publisher is stuck at:

1. An advertisement in its chain, or one that is tried again after a late permission.
2. All entries that it has yet to serve again, as after a reset or a reindex.
3. An advertisement in a rebuild.

Any parts of an advertisement that are already committed stay. If the advertisement
itself cannot be read, the command refuses without --drop-earlier.

With --drop-earlier, the command takes several publishers or providers. It then frees
only those of their chains that are pruned: they wait at an advertisement, other than
the head, for which the answer is 404, 410 or 204. A chain whose head may be an old one
needs the command with its publisher's ID alone.`

const skipMissingHelp = `Let a chain go on without an advertisement's entries, once they have failed for 2 s
and the answer is 404, 410 or 204. The rest of the advertisement is applied. Its entries
are asked for until they come or its context is removed, and until then it is not
acknowledged. The most specific setting wins. A rebuild ignores this setting.

An advertisement that is missing itself is never skipped this way: see "provider skip".`

// noVerb is that of a subcommand which only reads.
const noVerb operator.Verb = 0

// A providerAction is one subcommand of `hushdex provider`. Its arguments are all peer IDs.
type providerAction func(ctx context.Context, c wire.Client, out io.Writer, ids []peer.ID) error

// An operatorAction is one that changes what lookups return.
type operatorAction func(ctx context.Context, o admin.Operator, ids []peer.ID) error

func init() {
	parent := newParent("provider", "See and decide which providers are ingested")
	cluster := process.AddAdminFlags(parent.PersistentFlags())
	add := func(verb operator.Verb, use, short string, args cobra.PositionalArgs, action providerAction) *cobra.Command {
		cmd := &cobra.Command{Use: use, Short: short, Args: args, RunE: func(cmd *cobra.Command, args []string) error {
			return withPeers(cmd, cluster, verb, args, func(ctx context.Context, catalog *control.Client, ids []peer.ID) error {
				return action(ctx, ledgerFor(cmd, catalog), cmd.OutOrStdout(), ids)
			})
		}}
		parent.AddCommand(cmd)
		return cmd
	}
	addAwaited := func(verb operator.Verb, use, short string, args cobra.PositionalArgs, action operatorAction) *cobra.Command {
		cmd := &cobra.Command{Use: use, Short: short, Args: args}
		wait := addWaitFlag(cmd)
		cmd.RunE = func(cmd *cobra.Command, args []string) error {
			return withPeers(cmd, cluster, verb, args, func(ctx context.Context, catalog *control.Client, ids []peer.ID) error {
				return action(ctx, admin.Operator{Catalog: catalog, Wait: *wait, Reason: reasonOf(cmd)}, ids)
			})
		}
		parent.AddCommand(cmd)
		return cmd
	}
	one, two, some := cobra.ExactArgs(1), cobra.ExactArgs(2), cobra.MinimumNArgs(1)

	var asJSON bool
	textOrJSON := func(text, json providerAction) providerAction {
		return func(ctx context.Context, c wire.Client, out io.Writer, ids []peer.ID) error {
			if asJSON {
				return json(ctx, c, out, ids)
			}
			return text(ctx, c, out, ids)
		}
	}
	add(noVerb, "list", "List providers and publishers, with their lag and what they wait for", cobra.NoArgs, textOrJSON(admin.List, listProvidersAsJSON)).
		Flags().BoolVar(&asJSON, "json", false, "print one line of JSON for each")
	var unseen bool
	standing := func(s operator.Standing) operatorAction {
		return func(ctx context.Context, o admin.Operator, ids []peer.ID) error {
			return o.SetStanding(ctx, ids, s, unseen)
		}
	}
	addAwaited(operator.SetStanding, "allow ID...", "Put providers on the allow list", some, standing(operator.Allowed))
	addAwaited(operator.SetStanding, "deny ID...", "Stop ingesting providers, and leave them out of answers", some, standing(operator.Denied)).
		Flags().BoolVar(&unseen, "unseen", false, "accept IDs that the index has never heard of")
	addAwaited(operator.SetStanding, "unlist ID...", "Undo allow or deny", some, standing(operator.Unlisted))
	parent.AddCommand(allowPublisherCommand(cluster))
	add(operator.RevokePublisher, "revoke-publisher PROVIDER PUBLISHER", "Undo allow-publisher; what was ingested stays", two, admin.Revoke)
	var ad cid.Cid
	readAd := func(text string) (err error) {
		if ad, err = cid.Decode(text); err != nil {
			return fmt.Errorf("it is not a CID: %w", err)
		}
		return nil
	}
	var dropEarlier bool
	skipCmd := add(operator.Skip, "skip PUBLISHER...", "Give up the advertisement that a chain is waiting at, or the entries that cannot be fetched again", some,
		func(ctx context.Context, c wire.Client, out io.Writer, ids []peer.ID) error {
			switch {
			case len(ids) == 1:
				return admin.Skip(ctx, c, out, ids[0], ad, dropEarlier)
			case !dropEarlier || ad.Defined():
				return errors.New("only --drop-earlier, without --ad, takes several IDs")
			}
			return admin.SkipPruned(ctx, c, out, ids)
		})
	skipCmd.Long = skipHelp
	skip := skipCmd.Flags()
	skip.Func("ad", "give up only the advertisement with this `CID`, also in a rebuild or among those that are tried again after a late permission", readAd)
	skip.BoolVar(&dropEarlier, "drop-earlier", false, "skip an advertisement that cannot be read, and so lose all unapplied ones before it, including removals")
	add(operator.Accept, "accept PUBLISHER", "Follow a fork from an unconfirmed address, or apply an advertisement that might undo or hide other content", one,
		func(ctx context.Context, c wire.Client, out io.Writer, ids []peer.ID) error {
			return admin.Accept(ctx, c, out, ids[0], ad)
		}).Flags().Func("ad", "accept only the advertisement or head with this `CID`", readAd)
	addAwaited(operator.AcceptRollback, "accept-rollback PROVIDER", "After a restore, show a provider whose chains have not caught up, with content that it may have removed", one,
		func(ctx context.Context, o admin.Operator, ids []peer.ID) error { return o.AcceptRollback(ctx, ids[0]) })

	var forget, accept, cancel bool
	var reset *cobra.Command
	reset = addAwaited(operator.Reset, "reset PROVIDER...", "Fetch a provider's entries again or, with --forget, rebuild it from its chains", some,
		func(ctx context.Context, o admin.Operator, ids []peer.ID) error {
			switch {
			case forget && !cancel:
				return o.Rebuild(ctx, ids, accept, reset.OutOrStdout())
			case accept || len(ids) > 1:
				return errors.New("only --forget, without --cancel, takes --accept or several providers")
			case cancel:
				return o.CancelRebuild(ctx, ids[0])
			}
			return o.Reset(ctx, ids[0])
		})
	reset.Flags().BoolVar(&forget, "forget", false, "read the current chains from their start, even from an older head that is announced again or accepted, which brings back removed content, and then drop all that was there before")
	reset.Flags().BoolVar(&accept, "accept", false, "with --forget: go ahead even if publishers that alternated now give other answers")
	reset.Flags().BoolVar(&cancel, "cancel", false, "discard the rebuild that --forget has begun")

	var all, off bool
	skipMissingCmd := add(operator.SetOnMissing, "skip-missing {ID... | --all}", "Postpone entries that a publisher does not have, and let its chain go on", cobra.ArbitraryArgs,
		func(ctx context.Context, c wire.Client, _ io.Writer, ids []peer.ID) error {
			return setOnMissing(ctx, c, ids, all, off)
		})
	skipMissingCmd.Long = skipMissingHelp
	skipMissing := skipMissingCmd.Flags()
	skipMissing.BoolVar(&all, "all", false, "for all providers and publishers that have no setting of their own")
	skipMissing.BoolVar(&off, "off", false, "wait at what is missing, which is the default")

	var quota quotaFlags
	quota.addTo(add(operator.SetQuota, "quota [PROVIDER]", "Change one provider's quota, or the default; a limit left out stays as it is", cobra.MaximumNArgs(1),
		func(ctx context.Context, c wire.Client, _ io.Writer, ids []peer.ID) error {
			o, err := quota.command()
			if err != nil {
				return err
			}
			o.Peer = append(ids, "")[0]
			return command(ctx, c, o)
		}).Flags())
	for _, cmd := range parent.Commands() {
		if cmd.Name() != "list" && cmd.Name() != "status" {
			addReasonFlag(cmd)
		}
	}
	parent.AddCommand(providerStatusCommand(cluster), importCommand(cluster), importPolicyCommand(cluster))
	root.AddCommand(parent)
}

func listProvidersAsJSON(ctx context.Context, c wire.Client, out io.Writer, _ []peer.ID) error {
	summaries, err := admin.Summaries(ctx, c)
	if err != nil {
		return err
	}
	return writeJSONLines(out, summaries)
}

func addWaitFlag(cmd *cobra.Command) *time.Duration {
	return cmd.Flags().Duration("wait", 30*time.Second, "how long to wait until lookups show the change")
}

// withPeers runs a subcommand whose arguments are peer IDs, and saves what it gives if its verb calls for that.
func withPeers(cmd *cobra.Command, cluster *process.AdminFlags, verb operator.Verb, args []string, run func(context.Context, *control.Client, []peer.ID) error) error {
	ids := make([]peer.ID, len(args))
	for i, arg := range args {
		var err error
		ids[i], err = peer.Decode(arg)
		if err != nil {
			return fmt.Errorf("%q is not a peer ID: %w", arg, err)
		}
	}
	return withCatalog(cmd.Context(), cluster, func(ctx context.Context, catalog *control.Client) error {
		if verb.Survival() == operator.Unsaved {
			return run(ctx, catalog, ids)
		}
		guardChange(cluster, catalog)
		return noteOutcome(ctx, cmd, cluster, catalog, run(ctx, catalog, ids))
	})
}

func command(ctx context.Context, c wire.Client, o operator.Command) error {
	_, err := c.Send(time.Now(), &o)(ctx)
	return err
}

func setOnMissing(ctx context.Context, c wire.Client, ids []peer.ID, all, off bool) error {
	if all == (len(ids) > 0) {
		return errors.New("give either peer IDs or --all")
	} else if all {
		ids = []peer.ID{""}
	}
	o := operator.Command{Verb: operator.SetOnMissing, OnMissing: operator.MissingIsSkipped}
	if off {
		o.OnMissing = operator.MissingWaits
	}
	for _, id := range ids {
		o.Peer = id
		if _, err := c.Send(time.Now(), &o)(ctx); err != nil {
			return err
		}
	}
	return nil
}
