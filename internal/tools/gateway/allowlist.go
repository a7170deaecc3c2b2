package gateway

import (
	"errors"
	"fmt"
	"io"
	"regexp"
	"slices"
	"strings"

	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/internal/tools/hashlist"
)

// An Allowlist has the only providers that a gateway may return, and their addresses. The index's operator can forge
// any record, and so pose as a provider, or give a real one an address of its own, and then see who connects.
type Allowlist map[peer.ID][]string

// apply returns the records of the listed providers. Each gets the list's addresses, so that the index has no say in which are dialled.
// An extended provider counts by its own ID, since that is whom the reader connects to.
func (l Allowlist) apply(records []client.Record) (kept []client.Record) {
	for _, r := range records {
		if r.Addrs = l[r.Provider]; r.Addrs != nil {
			kept = append(kept, r)
		}
	}
	return kept
}

// notInTitle matches what may have been meant as a peer ID or an address.
var notInTitle = regexp.MustCompile(`[[:alnum:]]{20}|12D3|(?i:ip[46]|dns[46]?|dnsaddr|tcp|p2p|https?:)/`)

// ReadAllowlist reads lines that each have a peer ID and its addresses, or addresses that end in /p2p/ID. A word that starts with # begins a comment.
// It also returns the lines before the first provider that it passed over as titles. Any other line that it cannot read is an error.
func ReadAllowlist(r io.Reader) (list Allowlist, titles []hashlist.Line, _ error) {
	list = Allowlist{}
	for line, err := range hashlist.Lines(r) {
		if err != nil {
			return nil, nil, err
		}
		words := hashlist.Words(line.Text)
		if i := slices.IndexFunc(words, func(word string) bool { return word[0] == '#' }); i >= 0 {
			words = words[:i]
		}
		if len(words) == 0 {
			continue
		} else if len(list) == 0 && !slices.ContainsFunc(words, notInTitle.MatchString) {
			titles = append(titles, line)
		} else if strings.HasPrefix(strings.TrimLeft(line.Text, " \t\u00a0\ufeff"), ";") {
			return nil, nil, fmt.Errorf(`line %d: it starts with ";": put "#" before it if it is a comment, or else remove that`, line.Number)
		} else if err := list.addLine(words); err != nil {
			return nil, nil, fmt.Errorf("line %d: %w", line.Number, err)
		}
	}
	if len(list) == 0 {
		return nil, nil, errors.New("the list names no provider. Give each a line like: 12D3KooW... /dns4/example.org/tcp/4001")
	}
	return list, titles, nil
}

func (l Allowlist) addLine(words []string) error {
	var provider peer.ID
	var addrs []string
	for _, word := range words {
		addr, id, err := parseListed(word)
		if err != nil {
			return err
		}
		if id != "" && provider != "" && id != provider {
			return fmt.Errorf("it names two providers, %s and %s: give each a line of its own", provider, id)
		} else if id != "" {
			provider = id
		}
		if addr != "" {
			addrs = append(addrs, addr)
		}
	}
	switch {
	case provider == "":
		return errors.New("it has an address but no provider: put the peer ID before it, on the same line")
	case len(addrs) == 0:
		return fmt.Errorf("provider %s has no address: put one after it, on the same line, since the index's could be forged", provider)
	}
	for _, addr := range addrs {
		if !slices.Contains(l[provider], addr) {
			l[provider] = append(l[provider], addr)
		}
	}
	return nil
}

// parseListed reads a word that is a peer ID, an address, or an address that ends in a peer ID.
func parseListed(word string) (addr string, id peer.ID, err error) {
	if strings.Contains(word, "://") {
		return "", "", fmt.Errorf("%.100q is a URL: write it as a multiaddr, like /dns/example.org/tcp/443/https", word)
	} else if !strings.Contains(word, "/") {
		if id, err = outside.Peer(word); err != nil {
			return "", "", fmt.Errorf(`%.100q is neither a whole peer ID nor a multiaddr: if it is a remark, put "#" before it, at the end of the line`, word)
		}
		return "", id, nil
	}
	parts, err := outside.Address(word)
	if err != nil {
		return "", "", fmt.Errorf("%w, like /dns4/example.org/tcp/4001", err)
	}
	var transport multiaddr.Multiaddr
	if transport, id = peer.SplitAddr(parts); len(transport) == 0 {
		return "", id, nil
	}
	if addrOf(transport.String()).reach == nowhere {
		return "", "", fmt.Errorf("IPFS software cannot dial %.100q: give a host and a transport, like /dns4/example.org/tcp/4001", word)
	}
	return transport.String(), id, nil
}
