package control

import (
	"cmp"
	"errors"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/platform/codec"
)

const (
	// PagesHold is how long the leader keeps a state of which no page is asked for.
	PagesHold = 30 * time.Second
	// A page holds up the leader's replies to pings, so it is sized to take about pageTime on the reader's link.
	pageTime                  = 200 * time.Millisecond
	smallestPage, largestPage = 8 << 10, 1 << 20
	// pageTries is how often a page is asked for, each time for CallTimeout.
	pageTries = int(PagesHold / CallTimeout)
)

// Malformed is the reason for refusing a request that a member cannot read.
const Malformed = "the request is malformed"

var errOtherState = errors.New("the catalog's leader has changed or restarted meanwhile, and serves another state; start again")

// A PageRequest is the body of Backup.
type PageRequest struct {
	// ID names the state, which the request for the first page fixes.
	ID uint64
	// First is the key at which the page starts, or nil at the outset.
	First []byte
	// Size is about how many bytes the page may have. Releases up to 7273c2bc neither send nor read one.
	Size uint64
}

func (q PageRequest) encode() []byte {
	body := codec.AppendBytes(codec.AppendUint(nil, q.ID), q.First)
	if q.Size > 0 {
		body = codec.AppendUint(body, q.Size)
	}
	return body
}

// DecodePageRequest ignores what a later release may add.
func DecodePageRequest(body []byte) (PageRequest, error) {
	r := codec.NewReader(body)
	q := PageRequest{ID: r.Uint64(), First: r.Bytes()}
	if r.Len() > 0 {
		q.Size = r.Uint64()
	}
	return q, r.Err()
}

// A TableState names one state of the catalog's table.
type TableState struct {
	// Epoch is that of the leader that serves it.
	Epoch uint64
	// Applied is the last index of the log that it has. It is sent only for a request that has a Size.
	Applied uint64
}

// A Page is a part of the catalog's table. Next is where the following one starts, or nil.
type Page struct {
	State       TableState
	Next, Pairs []byte
}

// EncodeReply returns the body of the reply to q.
func (q PageRequest) EncodeReply(p Page) []byte {
	body := codec.AppendUint(nil, p.State.Epoch)
	if q.Size > 0 {
		body = codec.AppendUint(body, p.State.Applied)
	}
	return append(codec.AppendBytes(body, p.Next), p.Pairs...)
}

func (q PageRequest) decodeReply(body []byte) (p Page, _ error) {
	r := codec.NewReader(body)
	if p.State.Epoch = r.Uint64(); q.Size > 0 {
		p.State.Applied = r.Uint64()
	}
	p.Next, p.Pairs = r.Bytes(), r.Rest()
	return p, r.Err()
}

// Pages reads one state of the catalog's table, which has all that was committed before the first Read.
type Pages struct {
	client *Client
	// id and size are for the next request.
	id, size uint64
	// state is that of the first page.
	state TableState
	// quickest is the least time that a page has taken, which stands for the round trip.
	quickest time.Duration
}

// Pages returns a reader that has read nothing yet. It needs the admin credential.
func (c *Client) Pages() *Pages { return &Pages{client: c, size: smallestPage, quickest: CallTimeout} }

// Read gives the page that starts at first, which is nil at the outset. It fails rather than give one of another state.
// Each call must wait for the one before.
func (p *Pages) Read(first []byte, done func(Page, error)) {
	p.client.env.Post(func() { p.ask(first, pageTries, done) })
}

func (p *Pages) ask(first []byte, tries int, done func(Page, error)) {
	env := p.client.env
	if first == nil {
		p.id = env.Rand().Uint64()
	}
	q, asked := PageRequest{p.id, first, p.size}, env.Now()
	// A leader of release 7273c2bc fixes a state for each way by which the first request reaches it, and its pages do not say which is theirs.
	once := q.Size == 0 && first == nil
	p.client.start(&call{Frame: Frame{Kind: Backup, Body: q.encode()}, once: once, done: func(body []byte, err error) {
		page, malformed := q.decodeReply(body)
		switch unread := errors.Is(err, ErrRefused) && strings.HasSuffix(err.Error(), Malformed); {
		case unread && q.Size > 0 && first == nil:
			p.size = 0
			p.ask(first, tries, done)
		case errors.Is(err, ErrUnavailable) && tries > 1 && (first != nil || once): // The link may have slowed down.
			p.size = min(p.size, smallestPage)
			p.ask(first, tries-1, done)
		case unread, err == nil && first != nil && page.State != p.state:
			done(Page{}, errOtherState)
		case err != nil || malformed != nil:
			done(Page{}, cmp.Or(err, malformed))
		default:
			p.state = page.State
			p.resize(env.Now() - asked)
			done(page, nil)
		}
	}}, CallTimeout)
}

// resize follows a page that took so long.
func (p *Pages) resize(took time.Duration) {
	if p.quickest = min(p.quickest, took); p.size == smallestPage { // The round trip may have risen.
		p.quickest = took
	}
	if p.size > 0 {
		fitting := p.size * uint64(pageTime) / uint64(max(took-p.quickest, pageTime/4))
		p.size = min(max(fitting, smallestPage), largestPage)
	}
}
