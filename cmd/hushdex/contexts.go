package main

import (
	"cmp"
	"encoding/json"
	"errors"
	"fmt"
	"strings"
	"text/tabwriter"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/publisher"
)

// A listedContext is one line of `hushdex publish --list --json`.
type listedContext struct {
	ContextID []byte   `json:"context_id"`
	Protocols []string `json:"protocols"`
	Metadata  []byte   `json:"metadata"`
	Hashes    uint64   `json:"hashes"`
}

func (f *publishFlags) listContexts(cmd *cobra.Command, index publisher.Index, args []string) error {
	provider, err := f.listedProvider(cmd, args)
	if err != nil {
		return err
	}
	table, lines := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0), json.NewEncoder(cmd.OutOrStdout())
	if !f.json {
		fmt.Fprintln(table, "CONTEXT\tHASHES\tPROTOCOLS")
	}
	var page publisher.ContextPage
	count := 0
	for more := true; more; more = page.Next != "" {
		page, err = index.Contexts(cmd.Context(), provider, page.Next)
		if err != nil {
			return fmt.Errorf("listing contexts, which takes the ingest URL of a Hushdex index: %w", err)
		}
		for _, c := range page.Contexts {
			protocols := client.Record{Metadata: c.Metadata}.Protocols()
			if !f.json {
				fmt.Fprintf(table, "%s\t%d\t%s\n", contextText(c.ContextID), c.Hashes, cmp.Or(strings.Join(protocols, ","), "-"))
			} else if err := lines.Encode(listedContext{c.ContextID, protocols, c.Metadata, c.Hashes}); err != nil {
				return err
			}
		}
		count += len(page.Contexts)
		if err := table.Flush(); err != nil {
			return err
		}
	}
	cmd.PrintErrf("Contexts of provider %s: %d\n", provider, count)
	if page.Lag > 0 {
		cmd.PrintErrf("Lookups may differ from this list: %d advertisements are not acknowledged yet.\n", page.Lag)
	}
	if page.Inactive {
		cmd.PrintErrln("Lookups leave this provider out: it is denied, or the index has long failed to reach its chain.")
	}
	return nil
}

func (f *publishFlags) listedProvider(cmd *cobra.Command, args []string) (peer.ID, error) {
	switch len(args) {
	case 0:
		key, err := f.readKey(cmd)
		if err != nil {
			return "", err
		}
		return peer.IDFromPrivateKey(key)
	case 1:
		id, err := peer.Decode(args[0])
		if err != nil {
			return "", fmt.Errorf("%q is not a peer ID: %w", args[0], err)
		}
		return id, nil
	}
	return "", errors.New("--list takes at most one peer ID")
}
