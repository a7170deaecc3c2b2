package main

import (
	"bufio"
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"log/slog"
	"net"
	"net/url"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/ipni/go-libipni/maurl"
	"github.com/ipni/go-libipni/metadata"
	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/process"
	"github.com/hushdex/hushdex/internal/tools/publish"
)

var transferProtocols = map[string]metadata.Protocol{"bitswap": &metadata.Bitswap{}, "http": &metadata.IpfsGatewayHttp{}}

type publishFlags struct {
	ingest, dir, key, context, car, listen, url string
	files, addrs, protocols                     []string
	remove, serve                               bool
	timeout                                     time.Duration
}

func init() {
	var f publishFlags
	cmd := &cobra.Command{
		Use:   "publish --ingest URL [--context ID (--car FILE | --file FILE | CID... | --remove)]",
		Short: "Advertise or withdraw content, and wait until the index has it",
		Long: `Advertise or withdraw content, and wait until the index has it.

Each run adds one advertisement to a chain kept in --dir, serves the chain,
announces it, and waits for the acknowledgement. Content is added to a context,
and withdrawn a whole context at a time. Without --context no content
changes: --addr gives new addresses, and otherwise the chain is announced as it
is, which finishes a run that was cut short.

An index in time hides a provider whose chain it can no longer reach, so keep
one "hushdex publish --serve" running for as long as you provide the content.`,
		Example: `  hushdex publish --ingest http://127.0.0.1:7410 --context site --car site.car --addr /dns4/example.org/tcp/4001
  ipfs refs local | hushdex publish --ingest http://127.0.0.1:7410 --key ~/.ipfs/config --context repo --addr /dns4/example.org/tcp/4001 -
  hushdex publish --ingest http://127.0.0.1:7410 --context site --remove`,
		RunE: f.run,
	}
	flags := cmd.Flags()
	flags.StringVar(&f.ingest, "ingest", "", "ingest `URL` of the index")
	flags.StringVar(&f.context, "context", "", "context `ID`: a name of up to 64 bytes for this content")
	flags.StringVar(&f.car, "car", "", "advertise the blocks of a CAR `FILE`")
	flags.StringArrayVarP(&f.files, "file", "f", nil, "advertise a list of CIDs from `FILE`, or from standard input for -")
	flags.BoolVar(&f.remove, "remove", false, "withdraw all of the context")
	flags.StringArrayVar(&f.addrs, "addr", nil, "`MULTIADDR` at which readers get the content; if given, they replace those of earlier runs")
	flags.StringSliceVar(&f.protocols, "protocol", []string{"bitswap"}, "how readers get the content: bitswap, http, or both with a comma; a context keeps its last")
	flags.StringVar(&f.key, "key", "", "`FILE` with the provider's libp2p private key, or its Kubo config (default: a key made in --dir)")
	flags.StringVar(&f.dir, "dir", "", "`FOLDER` that keeps the chain (default: hushdex/publish in your configuration folder)")
	flags.StringVar(&f.listen, "listen", "127.0.0.1:0", "`HOST:PORT` on which to serve the chain")
	flags.StringVar(&f.url, "url", "", "`URL` at which the index reaches --listen (default: that address itself)")
	flags.BoolVar(&f.serve, "serve", false, "go on serving the chain until interrupted")
	flags.DurationVar(&f.timeout, "timeout", 10*time.Minute, "give up waiting for the acknowledgement after this long")
	cobra.CheckErr(cmd.MarkFlagRequired("ingest"))
	root.AddCommand(cmd)
}

func (f *publishFlags) run(cmd *cobra.Command, args []string) error {
	ingest, err := parseHTTPURL("--ingest", f.ingest)
	if err != nil {
		return err
	}
	// Other publishers are configured with the announce endpoint, so that is what people have at hand.
	ingest.Path = strings.TrimSuffix(strings.TrimSuffix(ingest.Path, "/ingest/announce"), "/announce")
	listener, err := net.Listen("tcp", f.listen)
	if err != nil {
		return fmt.Errorf("--listen: %w", err)
	}
	defer listener.Close()
	addr, err := f.announcedAddr(listener)
	if err != nil {
		return err
	}
	chain, err := f.openChain()
	if err != nil {
		return err
	}
	ad, err := f.advertise(cmd, chain, args)
	if err != nil {
		return err
	}
	cmd.PrintErrf("Provider %s, serving its chain at %s\n", chain.ID, addr)

	progress := publish.NewProgress(cmd.ErrOrStderr(), ad.Chunks)
	ctx, cancel := context.WithCancelCause(cmd.Context())
	defer cancel(nil)
	server := process.NewHTTPServer(chain.Handler(progress.Sent), slog.Default())
	go func() { cancel(server.Serve(listener)) }()
	defer server.Close()

	waiting, stop := context.WithTimeoutCause(ctx, f.timeout, fmt.Errorf("no acknowledgement within %s", f.timeout))
	defer stop()
	err = chain.Await(waiting, ingest, addr, ad.CID, progress.Report)
	progress.Clear()
	if _, final := errors.AsType[*publish.NotAppliedError](err); final {
		return err
	} else if err != nil {
		return fmt.Errorf("%s\nThe advertisement is saved. To announce it again, run publish without --context and its content", asText(err.Error()))
	}
	if _, err := fmt.Fprintf(cmd.OutOrStdout(), "Acknowledged %s\n", ad.CID); err != nil || !f.serve {
		return err
	}
	<-ctx.Done()
	if cmd.Context().Err() != nil {
		return nil
	}
	return context.Cause(ctx)
}

func parseHTTPURL(flag, text string) (*url.URL, error) {
	u, err := url.Parse(text)
	if err != nil || u.Hostname() == "" || u.Scheme != "http" && u.Scheme != "https" {
		return nil, fmt.Errorf("%s: %q is not an http or https URL", flag, text)
	}
	return u, nil
}

func (f *publishFlags) announcedAddr(listener net.Listener) (multiaddr.Multiaddr, error) {
	if f.url == "" && listener.Addr().(*net.TCPAddr).IP.IsUnspecified() {
		return nil, errors.New("when --listen names every interface, give --url: the address at which the index reaches it")
	}
	u, err := parseHTTPURL("--url", cmp.Or(f.url, "http://"+listener.Addr().String()))
	if err != nil {
		return nil, err
	}
	return maurl.FromURL(u)
}

func (f *publishFlags) openChain() (_ *publish.Chain, err error) {
	if f.dir == "" {
		f.dir, err = os.UserConfigDir()
		if err != nil {
			return nil, fmt.Errorf("give --dir: %w", err)
		}
		f.dir = filepath.Join(f.dir, "hushdex", "publish")
	}
	var key crypto.PrivKey
	if f.key != "" {
		key, err = publish.ReadKey(f.key)
	} else {
		key, err = publish.OwnKey(f.dir)
	}
	if err != nil {
		return nil, err
	}
	return publish.Open(f.dir, key)
}

// advertise appends what the flags ask for, and returns the chain's head.
func (f *publishFlags) advertise(cmd *cobra.Command, chain *publish.Chain, args []string) (ad publish.Appended, err error) {
	head, err := chain.Head()
	listed := len(args)+len(f.files) > 0
	adding := listed || f.car != ""
	switch {
	case err != nil:
		return ad, err
	case f.context == "" && (adding || f.remove || !head.Defined()):
		return ad, errors.New("give --context, a name under which to add or remove content")
	case f.context == "" && len(f.addrs) == 0:
		return publish.Appended{CID: head}, nil
	case f.context != "" && (adding == f.remove || listed && f.car != ""):
		return ad, errors.New("give one of --car, a list of CIDs and --remove")
	}
	change := publish.Change{ContextID: []byte(f.context), Addrs: f.addrs}
	for _, addr := range f.addrs {
		if _, err := multiaddr.NewMultiaddr(addr); err != nil {
			return ad, fmt.Errorf("--addr: %w", err)
		}
	}
	// Metadata holds for a whole context, so the default must not replace what an earlier run chose.
	change.Metadata, err = chain.Metadata(change.ContextID)
	if err != nil {
		return ad, err
	}
	held := len(change.Metadata) > 0
	if !held || cmd.Flags().Changed("protocol") {
		change.Metadata, err = encodeProtocols(f.protocols)
		if err != nil {
			return ad, err
		}
	}
	switch {
	case f.car != "":
		file, err := os.Open(f.car)
		if err != nil {
			return ad, err
		}
		defer file.Close()
		change.Hashes = publish.ReadCAR(bufio.NewReader(file))
	case listed:
		change.Hashes = listedHashes(cmd, args, f.files)
	case f.remove && !held:
		// It is sent all the same: the index may have it from a chain that was lost.
		cmd.PrintErrf("This chain has nothing in context %q. Check the name, --key and --dir.\n", f.context)
	}
	ad, err = chain.Append(cmd.Context(), change)
	if err != nil || !adding {
		return ad, err
	}
	cmd.PrintErrf("Hashes added to context %q: %d\n", f.context, ad.Hashes)
	if !head.Defined() && len(f.addrs) == 0 {
		cmd.PrintErrln("Without --addr, readers learn who has this content but not where to get it.")
	}
	return ad, nil
}

func encodeProtocols(names []string) ([]byte, error) {
	if len(names) == 0 {
		return nil, errors.New("--protocol: give bitswap, http or both")
	}
	var protocols []metadata.Protocol
	for _, name := range names {
		if transferProtocols[name] == nil {
			return nil, fmt.Errorf("--protocol: %q is neither bitswap nor http", name)
		}
		protocols = append(protocols, transferProtocols[name])
	}
	encoded := metadata.Default.New(protocols...)
	return encoded.MarshalBinary()
}

func listedHashes(cmd *cobra.Command, args, files []string) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		items, err := readHashes(args, files, cmd.InOrStdin())
		if err != nil {
			yield(nil, err)
			return
		}
		for _, item := range items {
			if !yield(item.Hash, nil) {
				return
			}
		}
	}
}
