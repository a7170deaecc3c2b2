package main

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"os"

	"github.com/ipni/go-libipni/metadata"
	"github.com/multiformats/go-multiaddr"
	"github.com/multiformats/go-multihash"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/tools/hashlist"
	"github.com/hushdex/hushdex/internal/tools/publish"
	"github.com/hushdex/hushdex/publisher"
)

var transferProtocols = map[string]metadata.Protocol{"bitswap": &metadata.Bitswap{}, "http": &metadata.IpfsGatewayHttp{}}

// advertise appends what the flags of `hushdex publish` ask for, which may be nothing.
func (f *publishFlags) advertise(cmd *cobra.Command, chain *publisher.Publisher, index publisher.Index, args []string) (added publisher.Receipt, err error) {
	head, err := chain.Head()
	listed := len(args)+len(f.files) > 0
	adding := listed || len(f.cars) > 0
	switch {
	case err != nil:
		return added, err
	case f.context == "" && (adding || f.remove || f.replace):
		return added, errors.New("give --context, a name under which to add or remove content")
	case f.context == "" && !head.Defined():
		return added, fmt.Errorf("%s has no chain of provider %s yet: check --dir and --key, or begin one with --context and some content", f.dir, chain.ID())
	case f.context == "" && cmd.Flags().Changed("protocol"):
		return added, errors.New("--protocol is set for one context: give --context and some of its content")
	case f.context != "" && (adding == f.remove || listed && len(f.cars) > 0):
		return added, errors.New("give one of --car, a list of CIDs and --remove")
	}
	for _, addr := range f.addrs {
		if _, err := multiaddr.NewMultiaddr(addr); err != nil {
			return added, fmt.Errorf("--addr: %w", err)
		}
	}
	// An index that cannot say this fails the announce too, which is reported.
	if seen, _ := index.Head(cmd.Context(), chain.ID()); seen.Defined() && !chain.Has(seen) {
		cmd.PrintErrf("This chain forks from the one that the index has: %s lacks advertisement %s, so it is new or an older copy.\n"+
			"What the other chain published stays listed, and --list shows it.\n", f.dir, seen)
	}
	protocols, err := encodeProtocols(f.protocols)
	if err != nil {
		return added, err
	}
	// A change alone would be saved without asking whether another index has taken the URL.
	if _, err := chain.Publish(cmd.Context()); err != nil || f.context == "" && len(f.addrs) == 0 {
		return added, err
	}
	change := publisher.Change{ContextID: []byte(f.context), Addrs: f.addrs, Remove: f.remove, Replace: f.replace}
	if cmd.Flags().Changed("protocol") && !f.remove {
		change.Metadata = protocols
	} else if f.context != "" {
		change.Prepare = func(change *publisher.Change) (err error) {
			change.Metadata, err = f.metadata(cmd, chain, index)
			return err
		}
	}
	interrupted := watchInterrupts()
	change.Decide = func(*publisher.Change) error { return interrupted() }
	if listed {
		change.Hashes = listedHashes(cmd, args, f.files)
	} else if adding {
		change.Hashes = carHashes(cmd.Context(), f.cars, f.partial)
	}
	receipts, err := chain.Publish(cmd.Context(), change)
	if err == nil {
		added = receipts[0]
	}
	switch {
	case errors.Is(err, publish.ErrIncomplete):
		return added, fmt.Errorf("%w. If it is meant to be a part, give --partial", err)
	case errors.Is(err, hashlist.ErrNotText):
		return added, fmt.Errorf("%w. For a CAR file, use --car", err)
	case err != nil || !adding:
		return added, err
	case f.replace:
		cmd.PrintErrf("Hashes that replace those of context %q: %d\n", f.context, added.Hashes)
	default:
		cmd.PrintErrf("Hashes added to context %q: %d\n", f.context, added.Hashes)
	}
	if !head.Defined() && len(f.addrs) == 0 {
		cmd.PrintErrln("Without --addr, readers learn who has this content but not where to get it.")
	}
	return added, nil
}

// metadata returns what the context is to have. That holds for all its content, so the
// default must not replace an earlier choice. It refuses to remove a context that never was.
func (f *publishFlags) metadata(cmd *cobra.Command, chain *publisher.Publisher, index publisher.Index) ([]byte, error) {
	held, known, err := chain.Metadata(cmd.Context(), []byte(f.context))
	if !f.remove && (known && err != nil || errors.Is(err, publisher.ErrUnasked)) {
		return nil, fmt.Errorf("nothing was published: finding the protocols of context %q: %w. Give --protocol, or try again", f.context, err)
	}
	switch {
	case known || !f.remove: // other indexers need not list contexts
	case len(held) > 0:
		cmd.PrintErrf("Removing context %q, which the index has from another chain of this provider.\n", f.context)
	case errors.Is(err, publisher.ErrNotSupported):
		cmd.PrintErrf("Removing context %q, in case the index has it from another chain of this provider.\n", f.context)
	case err != nil:
		return nil, fmt.Errorf("nothing was removed: this chain has no context %q, and asking the index failed: %w", f.context, err)
	default:
		return nil, fmt.Errorf("nothing was removed: provider %s has no context %q, in this chain or in the index. See --list, and check --key and --dir", chain.ID(), f.context)
	}
	if len(held) > 0 {
		return held, nil
	}
	return encodeProtocols(f.protocols)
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
		items, err := readHashes(cmd, args, files)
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

// carHashes yields the blocks of each file in turn.
func carHashes(ctx context.Context, paths []string, partial bool) iter.Seq2[multihash.Multihash, error] {
	return func(yield func(multihash.Multihash, error) bool) {
		read := func(path string) bool {
			file, err := os.Open(path)
			if err != nil {
				yield(nil, err)
				return false
			}
			defer file.Close()
			in := interruptible(ctx, file)
			defer in.Close()
			for hash, err := range publish.ReadCAR(in, partial) {
				if err != nil {
					yield(nil, fmt.Errorf("%s: %w", path, err))
					return false
				}
				if !yield(hash, nil) {
					return false
				}
			}
			return true
		}
		for _, path := range paths {
			if !read(path) {
				return
			}
		}
	}
}
