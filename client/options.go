package client

import (
	"errors"
	"fmt"
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/index"
)

// The defaults of Options.
const (
	DefaultCandidates = 16
	// DefaultMaxPrefixBits still leaves 14 candidates in an index of 60 billion hashes.
	DefaultMaxPrefixBits = 32
	DefaultTimeout       = 5 * time.Second
)

// GatewayRecordsBytes is the Options.RecordsBytes of `hushdex gateway` with 2 GiB of memory. It has room for about 1.8 million contexts.
const GatewayRecordsBytes = 256 << 20

// MaxCandidates bounds Options.Candidates.
const MaxCandidates = 4096

// Options adjusts a Client. The zero value gives the defaults.
type Options struct {
	// Relay is the URL of an Oblivious HTTP relay, which hides from the index who asks.
	// The client then connects to nothing else, and needs no find URL. It refuses one that may be a local copy's: on loopback, or of plain HTTP.
	Relay string
	// Relays are more of them, for the same index. Each lookup takes one at random, and leaves out those that are down.
	Relays []string
	// AllowPlainHTTP allows a relay's URL of plain HTTP that is not on loopback. Whoever sees both of its hops then knows who asked.
	// It also allows a Token to be sent to such a find URL.
	AllowPlainHTTP bool
	// Pin is the index's key and prefix length, as `hushdex status` prints them. It keeps the index
	// from giving this reader a key or a length of its own. Without it, the relay or the index chooses them.
	Pin string
	// Expect is the index's name, as `hushdex status` prints it. A Pin that starts with hdx2 has it too. The client accepts no other
	// index's answers, and needs only one of its URLs to be up. Without it, the client takes the name that over half of its URLs give,
	// and all its lookups fail with ErrMixedIndexes once any gives another.
	Expect string
	// Token is a reader's key, from the index's operator. It goes to the given URLs and to the servers that those name as their index's,
	// or with OnlyGivenURLs to no others. It is never sent through a relay, since it would tell the index who asks.
	Token string
	// Candidates is about how many stored hashes a lookup hides among.
	Candidates int
	// MaxPrefixBits caps the prefix. The index says how large it is, and one that
	// overstates this gets longer prefixes, but never longer than the cap. With a Pin, the default is no cap.
	MaxPrefixBits int
	// Exact sends the whole key. That is cheaper, and hides the content only from
	// an index that does not know its hash.
	Exact bool
	// AllContexts asks for every context of a provider, instead of at most its newest 64 and the
	// newest for each set of protocols and extended providers. A large default answer keeps only the latter.
	AllContexts bool
	// RecordsBytes, if not 0, is how much memory the client may fill with a copy of the index's sealed records, which it
	// downloads and follows in the background. Answers are then a tenth of the size. It is worth it from some
	// hundred thousand lookups on. Through a relay all the records must fit. Lookups then wait for the first download,
	// and fail while the copy is over 10 s out of date, or if they need a record for which it has no room.
	RecordsBytes int
	// SharedRecordsBytes, if not 0, is how much memory the client may fill with its relays' copies of the records. After its first lookup
	// through a relay, it takes that one's copy if the relay's limit fits in what is left.
	// The index sees nothing of that, and lookups do not wait for it: their
	// answers become smaller once it has arrived. It has no effect without a relay, or with RecordsBytes.
	SharedRecordsBytes int
	// OnlyGivenURLs keeps the client from the other nodes that the index names.
	// It does so anyway if the given URLs are not nodes', as with a load balancer.
	OnlyGivenURLs bool
	// Timeout bounds a lookup, retries included. If it is 0, a lookup has DefaultTimeout, and up to
	// MaxDefaultTimeout while answers are seen to arrive slowly, as on a narrow link.
	Timeout time.Duration
	// Transport carries the requests. Set it for a private certificate authority, say. A busy client keeps a WebSocket to each
	// node, made with the DialContext, Proxy and TLSClientConfig of an *http.Transport. Any other kind gets a request for each batch.
	// Where an *http.Transport would use no proxy, the client uses that of HTTPS_PROXY, HTTP_PROXY or ALL_PROXY. Any other kind must do so itself.
	Transport http.RoundTripper
}

func (o *Options) checkRanges() error {
	switch {
	case o.Candidates < 0 || o.Candidates > MaxCandidates:
		return fmt.Errorf("the number of candidates must be from 1 to %d", MaxCandidates)
	case o.MaxPrefixBits < 0 || o.MaxPrefixBits > index.KeyBits:
		return fmt.Errorf("the longest prefix must be from 1 to %d bits", index.KeyBits)
	case o.RecordsBytes < 0 || o.SharedRecordsBytes < 0:
		return errors.New("the size of the copy of the records must not be negative")
	case o.Timeout < 0:
		return errors.New("the timeout must be positive")
	}
	return nil
}
