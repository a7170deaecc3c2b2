package main

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/internal/platform/cli"
	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/publish"
	"github.com/hushdex/hushdex/internal/web"
	"github.com/hushdex/hushdex/publisher"
)

// retryInterval is how long --serve waits after a failure.
const retryInterval = 5 * time.Second

// changeFlags ask for a change of the chain.
var changeFlags = []string{"context", "car", "file", "remove", "replace", "addr", "protocol"}

type publishFlags struct {
	ingest, dir, key, context, listen, url      string
	cars, files, addrs, protocols               []string
	remove, replace, partial, serve, list, json bool
	shareChain, newProvider                     bool
	timeout                                     time.Duration
}

func init() {
	var f publishFlags
	cmd := &cobra.Command{
		Use:   "publish --ingest URL [--context ID (--car FILE | --file FILE | CID... | --remove) | --list [PEER_ID]]",
		Short: "Advertise or withdraw content, and wait until the index has it",
		Long: `Advertise or withdraw content, and wait until the index has it.

Each run adds to a chain of advertisements kept in --dir, serves the chain,
announces it, and waits for the acknowledgement. Content is added to a context,
and replaced or withdrawn a whole context at a time. Without --context no content
changes: --addr gives new addresses, and otherwise the chain is announced as it
is, which finishes a run that was cut short.

An index may hide a provider whose chain it can no longer reach, so keep
one "hushdex publish --serve" running for as long as you provide the content.`,
		Example: `  hushdex publish --ingest http://127.0.0.1:7410 --context site --car site.car --addr /dns4/example.org/tcp/4001
  ipfs refs local | hushdex publish --ingest http://127.0.0.1:7410 --key ~/.ipfs/config --context repo --addr /dns4/example.org/tcp/4001 -
  hushdex publish --ingest http://127.0.0.1:7410 --context site --replace --car new.car
  hushdex publish --ingest http://127.0.0.1:7410 --context site --remove
  hushdex publish --ingest http://127.0.0.1:7410 --list`,
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.ingest, "ingest", "", "ingest `URL` of the index")
	flags.StringVar(&f.context, "context", "", "context `ID`: a name of up to 64 bytes for this content")
	flags.StringArrayVar(&f.cars, "car", nil, "advertise the blocks of a CAR `FILE`; repeat it for several")
	flags.StringArrayVarP(&f.files, "file", "f", nil, "advertise a list of CIDs from `FILE`, or from standard input for -")
	flags.BoolVar(&f.remove, "remove", false, "withdraw all of the context")
	flags.BoolVar(&f.replace, "replace", false, "withdraw what else the context holds; content that stays is found throughout")
	flags.BoolVar(&f.partial, "partial", false, "take a CAR file that lacks blocks of its DAG, and so may have been cut short")
	flags.BoolVar(&f.shareChain, "share-chain", false, "agree that this index gets all that --dir has published to others, and they all that it publishes here")
	flags.BoolVar(&f.newProvider, "new-provider", false, "let --key start a chain in a --dir that holds another provider's")
	flags.BoolVar(&f.list, "list", false, "list the contexts that the index holds for you, or for a peer ID")
	flags.BoolVar(&f.json, "json", false, "with --list, print one line of JSON for each context")
	flags.StringArrayVar(&f.addrs, "addr", nil, "`MULTIADDR` at which readers get the content; if given, they replace those of earlier runs")
	flags.StringSliceVar(&f.protocols, "protocol", []string{"bitswap"}, "how readers get the content: bitswap, http, or both with a comma; a context keeps its last")
	flags.StringVar(&f.key, "key", "", "`FILE` with the provider's libp2p private key, or its Kubo config (default: a key made in --dir)")
	flags.StringVar(&f.dir, "dir", "", "`FOLDER` that keeps the chain (default: hushdex/publish in your configuration folder)")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:0", "`HOST:PORT` on which to serve the chain")
	flags.StringVar(&f.url, "url", "", "`URL` at which the index reaches --listen (default: that address itself)")
	flags.BoolVar(&f.serve, "serve", false, "go on serving the chain until interrupted")
	flags.DurationVar(&f.timeout, "timeout", 10*time.Minute, "give up waiting for the acknowledgement after this long")
	cobra.CheckErr(cmd.MarkFlagRequired("ingest"))
	cmd.MarkFlagsMutuallyExclusive("replace", "remove")
	for _, change := range append([]string{"serve", "share-chain"}, changeFlags...) {
		cmd.MarkFlagsMutuallyExclusive("list", change)
	}
	root.AddCommand(cmd)
}

func (f *publishFlags) run(cmd *cobra.Command, args []string) error {
	// An unset shell variable must not publish as another provider, from another folder, or under no name.
	if err := cli.RefuseEmpty(cmd, "dir", "key", "context"); err != nil {
		return err
	}
	index, err := publisher.NewIndex(f.ingest)
	if err != nil {
		return fmt.Errorf("--ingest: %w", err)
	}
	if f.list {
		return f.listContexts(cmd, index, args)
	}
	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	base, err := f.announcedURL(listener)
	if err != nil {
		return err
	}
	key, err := f.readKey(cmd)
	if err != nil {
		return err
	}
	chain, err := publisher.Open(publisher.Config{Dir: f.dir, Key: key, Ingest: f.ingest, URL: base.String(), ShareChain: f.shareChain})
	if err != nil {
		return err
	}
	if err := f.refuseSecondProvider(chain.ID()); err != nil {
		return err
	}
	added, err := f.advertise(cmd, chain, index, args)
	if disclosure, ok := errors.AsType[*publisher.Disclosure](err); ok {
		// With nothing to add, the chain is served meanwhile. Settle announces nothing until the index shows that it is the same.
		if err := f.refuseDisclosure(cmd, index, disclosure); !disclosure.Doubtful || !f.onlyServes(cmd, args) {
			return err
		}
	} else if err != nil {
		return err
	}
	addr, err := chain.Addr()
	if err != nil {
		return err
	}
	cmd.PrintErrf("Provider %s, serving its chain at %s\n", chain.ID(), addr)

	progress := publish.NewProgress(cmd.ErrOrStderr(), added.Chunks)
	ctx, cancel := context.WithCancelCause(cmd.Context())
	var serving sync.WaitGroup
	defer serving.Wait()
	defer cancel(nil)
	serving.Go(func() {
		cancel(web.ServeStandard(ctx, listener, process.RefuseLookups("a publisher's URL", progress.Watch(chain.Handler()))))
	})

	err = f.settle(ctx, cmd, chain, progress)
	if !f.serve {
		return err
	}
	// Whatever has failed, an index that cannot fetch the chain may hide all of its content.
	for said := ""; ctx.Err() == nil; {
		again := time.After(retryInterval)
		if err != nil {
			if _, final := errors.AsType[*publisher.NotAppliedError](err); final {
				again = time.After(time.Minute) // only another run can mend that
			}
			if err.Error() != said {
				said = err.Error()
				cmd.PrintErrf("%s\nThe chain is still served, and will be announced again.\n", said)
			}
		}
		select {
		case <-ctx.Done():
		case <-again:
			if err != nil || chain.Deleted(ctx) {
				err = f.settle(ctx, cmd, chain, progress)
			}
		}
	}
	if cmd.Context().Err() != nil {
		return err
	}
	return context.Cause(ctx)
}

// refuseSecondProvider keeps a wrong --key from leaving the folder's content as it was, and listing the change under another name.
func (f *publishFlags) refuseSecondProvider(id peer.ID) error {
	held, err := publisher.Providers(f.dir)
	if err != nil || f.newProvider || len(held) == 0 || slices.Contains(held, id.String()) {
		return err
	}
	return fmt.Errorf("nothing was published: %s holds the chain of provider %s, and this key is that of %s. Check --key and --dir, or add --new-provider to publish as both",
		f.dir, strings.Join(held, " and "), id)
}

// onlyServes reports whether the run has --serve and asks for no change.
func (f *publishFlags) onlyServes(cmd *cobra.Command, args []string) bool {
	return f.serve && len(args) == 0 && !slices.ContainsFunc(changeFlags, cmd.Flags().Changed)
}

// settle waits until all that the folder has advertised is in force, and says so.
func (f *publishFlags) settle(ctx context.Context, cmd *cobra.Command, chain *publisher.Publisher, progress *publish.Progress) error {
	ctx, stop := context.WithCancelCause(ctx)
	defer stop(nil)
	timeout := time.AfterFunc(f.timeout, func() { stop(fmt.Errorf("no acknowledgement within %s", f.timeout)) })
	defer timeout.Stop()
	settled, err := chain.Settle(ctx, f.context == "", func(status publisher.Status) {
		if status.Checking { // which is no wait, and takes as long as the chain is
			timeout.Reset(f.timeout)
		}
		progress.Report(status)
	})
	progress.Clear()
	if _, final := errors.AsType[*publisher.NotAppliedError](err); final || errors.Is(err, publisher.ErrOlderCopy) {
		return err
	} else if err != nil && f.serve {
		return errors.New(asText(err.Error()))
	} else if err != nil {
		return fmt.Errorf("%s\nThe advertisement is saved. To finish, run publish without --context and its content", asText(err.Error()))
	}
	for _, stray := range settled.Strays {
		cmd.PrintErrf("Context %q is from a replacement that this folder lacks, and may be all that holds its content. It stays until you --replace or --remove the context that it was for.\n", stray)
	}
	for _, target := range settled.Lapsed {
		cmd.PrintErrf("This folder is an older copy, from during a replacement of context %q that has since ended. That context stays as the index has it.\n", target)
	}
	if f.serve {
		if err := chain.Check(); err != nil {
			return err
		}
	}
	_, err = fmt.Fprintf(cmd.OutOrStdout(), "Acknowledged %s\n", settled.Head)
	return err
}

// refuseDisclosure lists what would go to an index that it was not meant for.
func (f *publishFlags) refuseDisclosure(cmd *cobra.Command, index publisher.Index, d *publisher.Disclosure) error {
	others := cmp.Or(strings.Join(d.Others, " and "), "an index that the folder does not name")
	cmd.PrintErrf("The chain in %s was published to %s.\nAn index reads a chain from its start, so the one now at %s would also get:\n", f.dir, asText(others), index.URL.Redacted())
	for _, c := range d.Contexts {
		if c.Withdrawn {
			cmd.PrintErrf("  context %q, withdrawn: it would not be listed, but its hashes could be fetched\n", c.ID)
		} else {
			cmd.PrintErrf("  context %q\n", c.ID)
		}
	}
	for _, addr := range d.Addrs {
		cmd.PrintErrf("  address %s\n", asText(addr))
	}
	cmd.PrintErrln("And what you publish here, from this run on, would go to the earlier index too.")
	if slices.Equal(d.Others, []string{index.URL.String()}) && d.Unasked == nil {
		cmd.PrintErrln("If it is the same index, which has deleted the provider, --share-chain gives it nothing new.")
	}
	if d.Unasked != nil {
		cmd.PrintErrf("This index could not be asked what it has already: %s\n", asText(d.Unasked.Error()))
	}
	return errors.New("nothing was published. To keep them apart, give this index a --dir of its own. To let both have everything, add --share-chain")
}

func parseHTTPURL(flag, text string) (*url.URL, error) {
	u, err := outside.HTTPURL(text)
	if err != nil {
		return nil, fmt.Errorf("%s: %w", flag, err)
	}
	return u, nil
}

func (f *publishFlags) announcedURL(listener net.Listener) (*url.URL, error) {
	if f.url == "" && listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
		return nil, errors.New("when --listen names every interface, give --url: the address at which the index reaches it")
	}
	return parseHTTPURL("--url", cmp.Or(f.url, "http://"+listener.Addr().String()))
}

func (f *publishFlags) readKey(cmd *cobra.Command) (crypto.PrivKey, error) {
	if f.dir == "" {
		config, err := os.UserConfigDir()
		if err != nil {
			return nil, fmt.Errorf("give --dir: %w", err)
		}
		f.dir = filepath.Join(config, "hushdex", "publish")
	}
	if f.key != "" {
		return publisher.ReadKey(f.key)
	}
	key, others, err := publisher.FolderKey(f.dir)
	for _, other := range others {
		cmd.PrintErrf("%s also holds the chain of provider %s, which needs its --key.\n", f.dir, other)
	}
	return key, err
}
