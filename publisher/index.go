package publisher

import (
	"bytes"
	"cmp"
	"context"
	"encoding/hex"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
	"net/url"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/announce/message"
	"github.com/libp2p/go-libp2p/core/peer"
	"github.com/multiformats/go-multiaddr"

	"github.com/hushdex/hushdex/internal/platform/dial"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// maxAnswer is above a page of contexts that all have the largest metadata.
const maxAnswer = 4 << 20

// client keeps a connection for each of the requests that go at once.
var client = func() *http.Client {
	transport := dial.NewTransport()
	transport.MaxIdleConnsPerHost = checksAtOnce
	return &http.Client{Transport: transport}
}()

// send makes a request. After an answer that tells of an outage, the next takes a new connection, which may lead to another worker.
func send(req *http.Request, read func(*http.Response) error) error {
	resp, err := client.Do(req)
	if err != nil {
		return err
	}
	err = read(resp)
	_ = resp.Body.Close()
	if resp.StatusCode > http.StatusNotImplemented {
		client.CloseIdleConnections()
	}
	return err
}

// An Index is an indexer's ingest URL.
type Index struct{ URL *url.URL }

// ErrNotSupported is how indexers other than Hushdex answer a request that IPNI does not define.
var ErrNotSupported = errors.New("the index answered with status 404")

func (x Index) get(ctx context.Context, v any, query url.Values, path ...string) error {
	_, err := x.ask(ctx, nil, v, query, path...)
	return err
}

// ask posts a body, or gets if that is nil. It leaves v alone if the answer is empty.
func (x Index) ask(ctx context.Context, body []byte, v any, query url.Values, path ...string) (header http.Header, _ error) {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	u := x.URL.JoinPath(path...)
	u.RawQuery = query.Encode()
	req, err := http.NewRequestWithContext(ctx, http.MethodGet, u.String(), bytes.NewReader(body))
	if err != nil {
		return nil, err
	}
	if body != nil {
		req.Method = http.MethodPost
		req.Header.Set("Content-Type", "application/json")
	}
	err = send(req, func(resp *http.Response) error {
		switch header = resp.Header; resp.StatusCode {
		case http.StatusOK:
			return json.NewDecoder(io.LimitReader(resp.Body, maxAnswer)).Decode(v)
		case http.StatusNoContent:
			return nil
		case http.StatusNotFound:
			return ErrNotSupported
		}
		return refusal(resp)
	})
	return header, err
}

// A refusalError quotes the start of an answer's body, which is outside text.
type refusalError struct {
	status int
	text   []byte
}

func (e *refusalError) Error() string {
	return fmt.Sprintf("the index answered with status %d: %q", e.status, e.text)
}

func refusal(resp *http.Response) error {
	text, _ := io.ReadAll(io.LimitReader(resp.Body, 512)) // the status is the error, and the text only adds to it
	return &refusalError{resp.StatusCode, bytes.TrimSpace(text)}
}

// isOutage tells an index that is down or busy from one that does not know a request.
func isOutage(err error) bool {
	if r, answered := errors.AsType[*refusalError](err); answered {
		return r.status == http.StatusTooManyRequests || r.status > http.StatusNotImplemented
	}
	_, silent := errors.AsType[*url.Error](err)
	return silent
}

func (x Index) status(ctx context.Context, ad cid.Cid) (status Status, err error) {
	err = x.get(ctx, &status, nil, "sync/status/ad", ad.String())
	status.Reason = cmp.Or(status.Reason, status.SkipReason)
	return status, err
}

// An application says whether an index has acknowledged an advertisement, and when by its own clock.
type application struct {
	Indexed bool
	Since   time.Time
}

func (x Index) application(ctx context.Context, ad cid.Cid) (a application, err error) {
	err = x.get(ctx, &a, nil, "sync/status/ad", ad.String())
	return a, err
}

// statusesAtOnce is how many advertisements one request may ask after.
const statusesAtOnce = 128

func (x Index) statuses(ctx context.Context, ads []cid.Cid) ([]Status, error) {
	var request struct{ Ads []string }
	for _, ad := range ads {
		request.Ads = append(request.Ads, ad.String())
	}
	body, err := json.Marshal(request)
	if err != nil {
		return nil, err
	}
	var answer struct{ Statuses []Status }
	if _, err := x.ask(ctx, body, &answer, nil, "sync/status/ad"); err != nil {
		return nil, fmt.Errorf("asking after advertisements: %w", err)
	} else if len(answer.Statuses) != len(ads) {
		return nil, fmt.Errorf("the index gave %d statuses for %d advertisements", len(answer.Statuses), len(ads))
	}
	for i, status := range answer.Statuses {
		answer.Statuses[i].Reason = cmp.Or(status.Reason, status.SkipReason)
	}
	return answer.Statuses, nil
}

// Head returns the newest advertisement that the index has seen in a publisher's chain, or cid.Undef.
func (x Index) Head(ctx context.Context, publisher peer.ID) (cid.Cid, error) {
	chain, err := x.reading(ctx, publisher)
	return chain.Head, err
}

// A reading says how an index gets on with a chain.
type reading struct {
	// Head is the last that it has reached. Committed and Blocked are where it is on its way to the next.
	Head, Committed, Blocked cid.Cid
	Forked                   time.Time
	// known is whether the index knows the publisher. After a restore it does, and has no head.
	known bool
	// name tells the index from others, if it gives one.
	name string
}

func (x Index) reading(ctx context.Context, publisher peer.ID) (reading, error) {
	var chain *reading
	header, err := x.ask(ctx, nil, &chain, nil, "sync/status", publisher.String())
	if err != nil {
		return reading{}, err
	}
	name := header.Get(fetch.IndexHeader)
	if chain == nil {
		return reading{name: name}, nil
	}
	chain.known, chain.name = true, name
	return *chain, nil
}

// A Context is one that an index holds.
type Context struct {
	ContextID, Metadata []byte
	// Hashes counts those that were sent for it, repeats included.
	Hashes uint64
	// Recounting means that Hashes lacks some that a reset has yet to send again.
	Recounting bool `json:",omitempty"`
}

// A ContextPage is a part of a provider's contexts, in order of ID.
type ContextPage struct {
	Contexts []Context
	// Next names the next page, or is empty.
	Next string
	// Lag counts the provider's advertisements that lookups do not show yet.
	Lag uint64
	// Inactive providers are left out of lookups.
	Inactive bool
}

// Contexts returns the page that another's Next names, or the first.
func (x Index) Contexts(ctx context.Context, provider peer.ID, next string) (page ContextPage, err error) {
	err = x.get(ctx, &page, url.Values{"from": {next}}, "providers", provider.String(), "contexts")
	return page, err
}

// temporaries returns the contexts of a provider that are named as those of a replacement.
func (x Index) temporaries(ctx context.Context, provider peer.ID) (found []Context, err error) {
	for next := hex.EncodeToString([]byte(temporaryPrefix)); next != ""; {
		page, err := x.Contexts(ctx, provider, next)
		if err != nil {
			return nil, err
		}
		for _, c := range page.Contexts {
			if !bytes.HasPrefix(c.ContextID, []byte(temporaryPrefix)) {
				return found, nil
			}
			if temporaryID.Match(c.ContextID) || earlierTemporaryID.Match(c.ContextID) {
				found = append(found, c)
			}
		}
		next = page.Next
	}
	return found, nil
}

// announce says that a publisher serves head at addr. The sender in go-libipni would read all of a refusal into its error.
func (x Index) announce(ctx context.Context, publisher peer.ID, head cid.Cid, addr multiaddr.Multiaddr) error {
	ctx, cancel := context.WithTimeout(ctx, requestTimeout)
	defer cancel()
	addrs, err := peer.AddrInfoToP2pAddrs(&peer.AddrInfo{ID: publisher, Addrs: []multiaddr.Multiaddr{addr}})
	if err != nil {
		return err
	}
	msg := message.Message{Cid: head}
	msg.SetAddrs(addrs)
	var body bytes.Buffer
	if err := msg.MarshalCBOR(&body); err != nil {
		return err
	}
	req, err := http.NewRequestWithContext(ctx, http.MethodPut, x.URL.JoinPath("announce").String(), &body)
	if err != nil {
		return err
	}
	req.Header.Set("Content-Type", "application/octet-stream")
	return send(req, func(resp *http.Response) error {
		if resp.StatusCode != http.StatusOK && resp.StatusCode != http.StatusNoContent {
			return fmt.Errorf("announcing: %w", refusal(resp))
		}
		return nil
	})
}

// Metadata returns that of a context, or nothing if the index does not hold it.
func (x Index) Metadata(ctx context.Context, provider peer.ID, contextID []byte) ([]byte, error) {
	held, err := x.context(ctx, provider, contextID)
	return held.Metadata, err
}

// context returns the zero Context if the index does not hold it.
func (x Index) context(ctx context.Context, provider peer.ID, contextID []byte) (Context, error) {
	page, err := x.Contexts(ctx, provider, hex.EncodeToString(contextID))
	if err != nil || len(page.Contexts) == 0 || !bytes.Equal(page.Contexts[0].ContextID, contextID) {
		return Context{}, err
	}
	return page.Contexts[0], nil
}

// familyMetadata is Metadata, or that of a temporary context if a replacement has emptied its target.
func (x Index) familyMetadata(ctx context.Context, provider peer.ID, target []byte) ([]byte, error) {
	if metadata, err := x.Metadata(ctx, provider, target); err != nil || len(metadata) > 0 {
		return metadata, err
	}
	page, err := x.Contexts(ctx, provider, hex.EncodeToString(fetch.Replacement(target)))
	if err != nil || len(page.Contexts) == 0 || familyOf(page.Contexts[0].ContextID) != tag(target) {
		return nil, err
	}
	return page.Contexts[0].Metadata, nil
}
