package gateway

import (
	"bytes"
	"encoding/json"
	"errors"
	"io"
	"net/netip"
	"slices"
	"strings"

	"github.com/multiformats/go-multiaddr"
	"golang.org/x/net/publicsuffix"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/outside"
)

var publicMemo memo[string, bool]

// isPublic reports whether every host that an address names may be on the public internet. It resolves no name.
func isPublic(advertised string) bool {
	return *publicMemo.get(advertised, func(text string) bool {
		parts, err := outside.Address(text)
		return err == nil && len(parts) > 0 && !lacksHost(parts) && !slices.ContainsFunc(parts, isPrivatePart)
	})
}

// lacksHost reports whether an address has a port with no host before it. A URL such as http://:80 leads to the reader's own machine.
func lacksHost(parts multiaddr.Multiaddr) bool {
	for _, c := range parts {
		switch c.Code() {
		case multiaddr.P_IP4, multiaddr.P_IP6, multiaddr.P_DNS, multiaddr.P_DNS4, multiaddr.P_DNS6, multiaddr.P_DNSADDR:
			return false
		case multiaddr.P_TCP, multiaddr.P_UDP:
			return true
		}
	}
	return false
}

func isPrivatePart(c multiaddr.Component) bool {
	if ip, ok := address.IP(c); ok {
		return !outside.IsPublic(ip)
	}
	switch c.Code() {
	case multiaddr.P_DNS, multiaddr.P_DNS4, multiaddr.P_DNS6, multiaddr.P_DNSADDR, multiaddr.P_SNI: // A reader may dial the last by its name.
		if ip, err := netip.ParseAddr(c.Value()); err == nil {
			return !outside.IsPublic(ip)
		}
		name, err := urlHosts.ToASCII(c.Value())
		name = strings.TrimRight(name, ".")
		return err != nil || !fitsURL(name) || endsInNumber.MatchString(name) || !isDelegated(name)
	}
	return c.Code() == multiaddr.P_UNIX || c.Code() == multiaddr.P_IP6ZONE
}

// isDelegated reports whether a name is under a top-level domain of the public DNS. Any other can only be local, as are the hosts under arpa.
func isDelegated(name string) bool {
	suffix, icann := publicsuffix.PublicSuffix(name)
	return (icann || strings.Contains(suffix, ".")) && strings.Contains(name, ".") && !strings.HasSuffix(name, ".arpa")
}

// withPublicAddrs keeps every record, since a reader may know another way to its provider. It changes none in place, as records share their lists.
func withPublicAddrs(records []client.Record) []client.Record {
	isPrivate := func(addr string) bool { return !isPublic(addr) }
	kept := slices.Clone(records)
	for i, r := range records {
		if i > 0 && slices.Equal(r.Addrs, records[i-1].Addrs) {
			kept[i].Addrs = kept[i-1].Addrs
		} else if slices.ContainsFunc(r.Addrs, isPrivate) {
			kept[i].Addrs = slices.DeleteFunc(slices.Clone(r.Addrs), isPrivate)
		}
	}
	return kept
}

const (
	// maxToken and maxDepth are far beyond any router's record.
	maxToken, maxDepth = 16 << 10, 32
	// addrFilterMemory allows for a token that is escaped to six times its size.
	addrFilterMemory = 10 * maxToken
)

var errUnfilterable = errors.New("the JSON is cut short, or past a limit")

// An addrFilter passes on JSON or NDJSON without the private addresses in any list named Addrs. It holds only a token at a time.
type addrFilter struct {
	source  io.LimitedReader
	decoder *json.Decoder
	// open has the objects and arrays that have begun and not ended.
	open []container
	out  bytes.Buffer
}

type container struct {
	object bool
	// written counts its keys and values, and ofAddrs is whether its last key, or that of the array itself, is Addrs.
	written int
	ofAddrs bool
}

func newAddrFilter(r io.Reader) *addrFilter {
	f := &addrFilter{source: io.LimitedReader{R: r}}
	f.decoder = json.NewDecoder(&f.source)
	f.decoder.UseNumber()
	return f
}

func (f *addrFilter) Read(into []byte) (int, error) {
	// A record of NDJSON is passed on as soon as it is whole.
	for f.out.Len() == 0 || len(f.open) > 0 && f.out.Len() < len(into) {
		f.source.N = maxToken
		token, err := f.decoder.Token()
		if errors.Is(err, io.EOF) && (len(f.open) > 0 || f.source.N == 0) || len(f.open) > maxDepth {
			return 0, errUnfilterable
		} else if err != nil {
			return 0, err
		}
		f.write(token)
	}
	return f.out.Read(into)
}

func (f *addrFilter) write(token json.Token) {
	in := &container{}
	if len(f.open) > 0 {
		in = &f.open[len(f.open)-1]
	}
	text, isText := token.(string)
	switch isKey := in.object && in.written%2 == 0; {
	case token == json.Delim('}'), token == json.Delim(']'):
		f.open = f.open[:len(f.open)-1]
	case isText && in.ofAddrs && !in.object && !isPublic(text):
		return
	case in.object && !isKey:
		f.out.WriteByte(':')
	default:
		if isKey {
			in.ofAddrs = strings.EqualFold(text, "Addrs") // as Go's decoders match it
		}
		if in.written > 0 {
			f.out.WriteByte(',')
		}
	}
	switch token {
	case json.Delim('{'), json.Delim('['):
		in.written++
		f.open = append(f.open, container{object: token == json.Delim('{'), ofAddrs: in.ofAddrs})
		fallthrough
	case json.Delim('}'), json.Delim(']'):
		f.out.WriteString(token.(json.Delim).String())
	default:
		in.written++
		encoded, _ := json.Marshal(token) // It has just been decoded.
		f.out.Write(encoded)
	}
	if len(f.open) == 0 {
		f.out.WriteByte('\n')
	}
}
