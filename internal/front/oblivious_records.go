package front

import (
	"net/http"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/web"
)

// encapsulatedRecords is the web.Response of an encapsulated request for records.
type encapsulatedRecords encapsulatedLookup

const (
	// followersWeight is that of as many readers. Their requests cost little.
	followersWeight = 32
	// After a restart or a restore of the index, every gateway may have to download the records again, and none can ask for
	// whole answers meanwhile. So for restartLasts, a front names nothing within pagePause of sending a page of fullPage bytes.
	restartLasts, pagePause = 15 * time.Minute, 2 * time.Second
	fullPage                = 256 << 10
)

// shareFor gives the copies that only follow changes a share apart from their relay's. Their lookups fail if they
// fall behind, so another of its readers must not crowd them out with requests for pages or for wide prefixes.
func (s *Server) shareFor(request []byte, relay *admission.Reader) *admission.Reader {
	if from := s.forwarder.baseline.longest.Load(); from != nil && records.Follows(request, from) {
		return &s.gateways.followers.Others
	}
	return relay
}

func (l *encapsulatedLookup) serveRecords(body []byte) {
	s := l.server
	if l.account != nil {
		l.account.Refund(l.overCap, l.job.Reader.Assured, exchangeCost+encapsulationCost, time.Now())
	}
	if s.gateways.behind.Load() {
		refusals[lookup.Unavailable].send((*encapsulatedRecords)(l))
		return
	}
	s.padding.sample() // which this reader will soon need
	s.records(&web.Request{Conn: l.conn, Reader: s.shareFor(body, l.ordinary), Arrived: l.job.Arrived, Body: body, Response: (*encapsulatedRecords)(l)}, l.account)
}

// Send does not pad, since the size of an update depends on no lookup.
func (l *encapsulatedRecords) Send(head *web.Head, body []byte, _ bool) {
	plain := ohttp.Response{Status: head.Code(), ContentType: web.TextType, Body: body}
	if plain.Status == http.StatusOK {
		plain.ContentType = records.ContentType
	}
	s, now := l.server, time.Now()
	if len(body) >= fullPage && l.job.Reader != &s.gateways.followers.Others && now.UnixNano()-s.forwarder.baseline.startedAt.Load() < int64(restartLasts) {
		s.gateways.namesFrom.Store(max(now.Add(pagePause).UnixNano(), s.gateways.namesFrom.Load()))
	}
	(*encapsulatedLookup)(l).encapsulate(plain, func(n int) int { return n })
}
