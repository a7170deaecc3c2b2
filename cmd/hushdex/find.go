package main

import (
	"cmp"
	"encoding/base64"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"slices"
	"strconv"
	"strings"
	"sync"
	"text/tabwriter"
	"unicode/utf8"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/access/bearer"
	"github.com/hushdex/hushdex/internal/platform/cli"
	"github.com/hushdex/hushdex/internal/tools/hashlist"
)

// findWindow is how many lookups of a list are made at once.
const findWindow = 256

func init() {
	var (
		index  indexFlags
		files  []string
		asJSON bool
	)
	cmd := &cobra.Command{
		Use:   "find --index URL [CID...]",
		Short: "Find who holds content, without sending its CID",
		Long: `Find who holds content, without sending its CID.

A CID may be of any version and base, or be a multihash, an ipfs:// URL or an
/ipfs/ path, whose root is looked up. With no CID and no --file, or with "-",
a list is read from standard input.

A reader's key is taken from HUSHDEX_TOKEN, and never sent through a relay.

The exit status is 0 if every CID was found, 1 if nobody has one of them, and 2
on any error. An error never means that nobody has the content.`,
		Example: `  hushdex find --index https://find.example bafkreigh2akiscaildcqabsyg3dfr6chu3fgpregiymsck7e7aqa4s52zy
  ipfs pin ls | hushdex find --index https://find.example --json`,
		RunE: func(cmd *cobra.Command, args []string) error {
			items, err := readHashes(cmd, args, files)
			if err != nil {
				return err
			}
			c, err := client.New(index.urls, index.options)
			if err != nil {
				return err
			}
			defer c.Close()
			return find(cmd, c, items, asJSON)
		},
	}
	index.add(cmd)
	flags := cmd.Flags()
	flags.StringArrayVarP(&files, "file", "f", nil, "read a list of CIDs from `FILE`")
	flags.BoolVar(&asJSON, "json", false, "print one line of JSON for each CID")
	flags.BoolVar(&index.options.AllContexts, "all", false, "list every context of a provider, not just its newest")
	root.AddCommand(cmd)
}

const expectUsage = "accept only the index of this `NAME`, as 'hushdex status' prints it; one URL that is up is then enough"

// indexFlags say which index to ask, and how.
type indexFlags struct {
	urls    []string
	options client.Options
}

// add takes the names of the command's own flags that can stand in for --index.
func (f *indexFlags) add(cmd *cobra.Command, alternatives ...string) {
	flags := cmd.Flags()
	flags.StringSliceVar(&f.urls, "index", nil, "find `URL` of the index; give several to survive the loss of one")
	flags.StringVar(&f.options.Expect, "expect", "", expectUsage)
	flags.BoolVar(&f.options.Exact, "exact", false, "send the whole second hash: cheaper, but an index that knows the CID can recognise it")
	flags.IntVar(&f.options.Candidates, "candidates", client.DefaultCandidates, "hide each lookup among about this many stored hashes")
	flags.IntVar(&f.options.MaxPrefixBits, "max-prefix-bits", 0,
		fmt.Sprintf("never send a longer prefix, however large the index says it is (default: %d, or with --pin no cap)", client.DefaultMaxPrefixBits))
	flags.BoolVar(&f.options.OnlyGivenURLs, "only-given-urls", false, "never connect to other nodes that the index names")
	cmd.MarkFlagsMutuallyExclusive("exact", "candidates")
	cmd.MarkFlagsMutuallyExclusive("exact", "max-prefix-bits")
	flags.DurationVar(&f.options.Timeout, "timeout", 0, "give up on a lookup after this long (default: 5s, and up to 1m while answers are arriving slowly)")
	flags.StringSliceVar(&f.options.Relays, "relay", nil,
		"`URL` of an Oblivious HTTP relay, which hides from the index who asks; give several to survive the loss of one; the index is then never contacted")
	cli.RefuseEmptyList(flags, "relay")
	flags.BoolVar(&f.options.AllowPlainHTTP, "allow-plain-http", false, "allow a --relay of plain HTTP beyond loopback, although whoever sees both of its hops knows who asked; or "+bearer.TokenVariable+" on such an --index")
	flags.StringVar(&f.options.Pin, "pin", "", "the index's key and prefix length, as 'hushdex status' prints them, so that neither can be chosen for this reader")
	cmd.MarkFlagsOneRequired(append([]string{"index", "relay"}, alternatives...)...)
	// An unset shell variable must not send lookups under a key that the relay chooses.
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		f.options.Token = bearer.TokenFromEnvironment()
		switch o := f.options; { // the client would take 0 for its default
		case o.MaxPrefixBits == 0 && cmd.Flags().Changed("max-prefix-bits"):
			return errors.New("--max-prefix-bits must be at least 1")
		case o.Candidates == 0:
			return errors.New("--candidates must be at least 1")
		case o.Timeout == 0 && cmd.Flags().Changed("timeout"):
			return errors.New("--timeout must be positive")
		}
		return cli.RefuseEmpty(cmd, "pin", "expect")
	}
}

// readHashes reads everything before the first lookup, so that a bad line costs no half-finished run.
func readHashes(cmd *cobra.Command, args, files []string) ([]hashlist.Item, error) {
	return readItems(cmd, args, files, func(_ string, in io.Reader) (hashlist.List, error) { return hashlist.Read(in) })
}

func readItems(cmd *cobra.Command, args, files []string, read func(name string, in io.Reader) (hashlist.List, error)) (items []hashlist.Item, err error) {
	if len(args)+len(files) == 0 {
		args = []string{"-"}
	}
	for _, arg := range args {
		if arg == "-" {
			files = append(files, arg)
			continue
		}
		hash, err := hashlist.Parse(arg)
		if err != nil {
			return nil, fmt.Errorf("%w (for a list in a file, use --file)", err)
		}
		items = append(items, hashlist.Item{Text: strings.TrimSpace(arg), Hash: hash})
	}
	for _, name := range files {
		in := cmd.InOrStdin()
		if name == "-" {
			name = "standard input"
		} else {
			file, err := os.Open(name)
			if err != nil {
				return nil, err
			}
			defer file.Close()
			in = file
		}
		input := interruptible(cmd.Context(), in)
		defer input.Close()
		list, err := read(name, input)
		if err != nil {
			return nil, fmt.Errorf("%s: %w", name, err)
		}
		reportTitles(cmd, name, list.Titles)
		items = append(items, list.Items...)
	}
	return items, nil
}

func reportTitles(cmd *cobra.Command, file string, titles []hashlist.Line) {
	for _, title := range titles {
		cmd.PrintErrf("%s: line %d is skipped as a title: %.100q\n", file, title.Number, title.Text)
	}
}

// A finding is one line of --json. It has either Records or Error.
type finding struct {
	CID     string        `json:"cid"`
	Records []foundRecord `json:"records,omitzero"`
	Error   string        `json:"error,omitempty"`
	// Reason is "overloaded", "unavailable", "denied" or "failed".
	Reason string `json:"reason,omitempty"`
}

type foundRecord struct {
	Provider     string   `json:"provider"`
	Addrs        []string `json:"addrs"`
	Protocols    []string `json:"protocols"`
	ContextID    []byte   `json:"context_id"`
	Metadata     []byte   `json:"metadata"`
	ExtendedFrom string   `json:"extended_from,omitempty"`
	MoreContexts bool     `json:"more_contexts,omitempty"`
}

func newFinding(text string, records []client.Record, err error) finding {
	switch {
	case errors.Is(err, client.ErrOverloaded):
		return finding{CID: text, Error: err.Error(), Reason: "overloaded"}
	case errors.Is(err, client.ErrUnauthorized):
		return finding{CID: text, Error: err.Error(), Reason: "unauthorized"}
	case errors.Is(err, client.ErrUnavailable):
		return finding{CID: text, Error: err.Error(), Reason: "unavailable"}
	case errors.Is(err, client.ErrDenied):
		return finding{CID: text, Error: err.Error(), Reason: "denied"}
	case err != nil:
		return finding{CID: text, Error: err.Error(), Reason: "failed"}
	}
	f := finding{CID: text, Records: make([]foundRecord, len(records))}
	for i, r := range records {
		f.Records[i] = foundRecord{
			Provider: r.Provider.String(), Addrs: append([]string{}, r.Addrs...), Protocols: r.Protocols(),
			ContextID: append([]byte{}, r.ContextID...), Metadata: append([]byte{}, r.Metadata...), MoreContexts: r.MoreContexts,
		}
		if r.Extended {
			f.Records[i].ExtendedFrom = r.Advertiser.String()
		}
	}
	return f
}

func find(cmd *cobra.Command, c *client.Client, items []hashlist.Item, asJSON bool) error {
	table := tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
	lines := json.NewEncoder(cmd.OutOrStdout())
	status := exitCode(0)
	for window := range slices.Chunk(items, findWindow) {
		findings := make([]finding, len(window))
		var lookups sync.WaitGroup
		for i, item := range window {
			lookups.Go(func() {
				records, err := c.Find(cmd.Context(), item.Hash)
				findings[i] = newFinding(item.Text, records, hashlist.LookupError(err))
			})
		}
		lookups.Wait()
		if err := cmd.Context().Err(); err != nil {
			return err
		}
		for _, f := range findings {
			if f.Error != "" {
				status = 2
				cmd.PrintErrf("hushdex: %s: %s\n", asText(f.CID), asText(f.Error))
			} else if len(f.Records) == 0 {
				status = max(status, 1)
			}
			if !asJSON {
				f.print(table)
			} else if err := lines.Encode(f); err != nil {
				return err
			}
		}
	}
	if err := table.Flush(); err != nil || status == 0 {
		return err
	}
	return status
}

func (f finding) print(w io.Writer) {
	if f.Error != "" {
		return
	}
	if len(f.Records) == 0 {
		fmt.Fprintf(w, "%s: nobody has it\n", asText(f.CID))
		return
	}
	fmt.Fprintf(w, "%s\n  PROVIDER\tPROTOCOLS\tCONTEXT\tADDRESSES\n", asText(f.CID))
	for _, r := range f.Records {
		fmt.Fprintf(w, "  %s\t%s\t%s\t%s\n", r.Provider, cmp.Or(strings.Join(r.Protocols, ","), "-"), contextText(r.ContextID),
			cmp.Or(asText(strings.Join(r.Addrs, " ")), "-"))
	}
	if slices.ContainsFunc(f.Records, func(r foundRecord) bool { return r.MoreContexts }) {
		fmt.Fprintln(w, "  A provider has it under more contexts than these: --all lists them.")
	}
}

// contextText shows a context ID in quotes if it is text, and otherwise in base64.
func contextText(id []byte) string {
	if text := string(id); asText(text) == text {
		return strconv.Quote(text)
	}
	return base64.StdEncoding.EncodeToString(id)
}

// asText escapes whatever could move a terminal's cursor or break a table.
func asText(s string) string {
	if strings.ContainsFunc(s, func(r rune) bool { return !strconv.IsPrint(r) || r == utf8.RuneError }) {
		return strconv.Quote(s)
	}
	return s
}
