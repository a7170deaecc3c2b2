package ohttp

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"io"
	"net/http"
	"strconv"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// PrefixBitsHeader comes with a gateway's key, and holds the rest of the index's present pin.
const PrefixBitsHeader = "Hushdex-Prefix-Bits"

// LifetimeHeader comes with the key from a relay, and is its max-age in milliseconds. Without it a busy reader asks again and again in a pin's last second.
const LifetimeHeader = "Hushdex-Max-Age-Ms"

// PinCandidates is the size of bucket that a pin's prefix length is chosen for.
const PinCandidates = 16

// PinCapacity is about the most keys in a bucket that a relayed lookup is still given.
const PinCapacity = 1000

// A pin starts with one of these.
const plainPin, namedPin = "hdx1", "hdx2"

// maxKeysSize leaves room for a gateway that lists post-quantum keys too.
const maxKeysSize = 16 << 10

// A Pin is all that a reader's requests take from the index. Readers that got
// the same one from a source that they trust cannot be told apart by it.
type Pin struct {
	Key        KeyConfig
	PrefixBits uint8
	// Name is the index's, or empty. It reaches no request. The key alone does not name an index, since a restored copy has the same.
	Name string
}

// String returns the pin as it is published: the version, the prefix length, the key after its ID, and any name.
func (p Pin) String() string {
	key := base64.RawURLEncoding.EncodeToString(append([]byte{p.Key.ID}, p.Key.Public[:]...))
	if p.Name != "" {
		return fmt.Sprintf("%s.%d.%s.%s", namedPin, p.PrefixBits, key, p.Name)
	}
	return fmt.Sprintf("%s.%d.%s", plainPin, p.PrefixBits, key)
}

// Plain returns the pin without its name, as readers of release ab2859b0 and earlier need it.
func (p Pin) Plain() Pin { return Pin{Key: p.Key, PrefixBits: p.PrefixBits} }

var errBadPin = errors.New("a pin looks like hdx2.22.KEY.NAME or hdx1.22.KEY, with a key of 44 characters, as `hushdex status` prints it")

// ParsePin reads what Pin.String wrote.
func ParsePin(text string) (Pin, error) {
	parts := strings.Split(strings.TrimSpace(text), ".")
	var name string
	if len(parts) == 4 && parts[0] == namedPin && lookup.CheckName(parts[3]) == nil {
		name = parts[3]
	} else if len(parts) != 3 || parts[0] != plainPin {
		return Pin{}, errBadPin
	}
	bits, ok := parseBits(parts[1])
	key, err := base64.RawURLEncoding.DecodeString(parts[2])
	if !ok || err != nil || len(key) != 1+publicSize {
		return Pin{}, errBadPin
	}
	return Pin{KeyConfig{key[0], [publicSize]byte(key[1:])}, bits, name}, nil
}

func parseBits(text string) (bits uint8, ok bool) {
	n, err := strconv.ParseUint(text, 10, 8)
	return uint8(n), err == nil && n <= index.KeyBits
}

// An Offer is what comes with a fetched pin.
type Offer struct {
	// Lifetime is how long the pin may be kept.
	Lifetime time.Duration
	From     lookup.Identity
}

// FetchPin asks a gateway, or a relay that passes on the gateway's key, for the present pin.
// Whoever answers chooses all that it returns. FetchPin follows no redirect.
func FetchPin(ctx context.Context, transport http.RoundTripper, url string) (Pin, Offer, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return Pin{}, Offer{}, err
	}
	request.Header = http.Header{"Accept": {KeysType}, "User-Agent": nil}
	response, err := transport.RoundTrip(request)
	if err != nil {
		return Pin{}, Offer{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return Pin{}, Offer{}, fmt.Errorf("%s answered %d %s", url, response.StatusCode, http.StatusText(response.StatusCode))
	}
	bits, ok := parseBits(response.Header.Get(PrefixBitsHeader))
	if !ok || !IsType(response.Header.Get("Content-Type"), KeysType) {
		return Pin{}, Offer{}, fmt.Errorf("%s does not serve the key and prefix length of an index", url)
	}
	body, err := io.ReadAll(io.LimitReader(response.Body, maxKeysSize))
	if err != nil {
		return Pin{}, Offer{}, err
	}
	key, err := ParseKeys(body)
	// A value that is missing or has other directives gives 0.
	seconds, _ := strconv.ParseUint(strings.TrimPrefix(response.Header.Get("Cache-Control"), "max-age="), 10, 16)
	offer := Offer{time.Duration(seconds) * time.Second, lookup.IdentityIn(response.Header)}
	if ms, malformed := strconv.ParseUint(response.Header.Get(LifetimeHeader), 10, 16); malformed == nil {
		offer.Lifetime = time.Duration(ms) * time.Millisecond
	}
	return Pin{Key: key, PrefixBits: bits}, offer, err
}

// IsType reports whether the value of a Content-Type field names a media type.
func IsType(contentType, mediaType string) bool {
	named, _, _ := strings.Cut(contentType, ";")
	return strings.EqualFold(strings.TrimSpace(named), mediaType)
}
