package front

import (
	"net/http"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/web"
)

// sealedRecords is the web.Response of a sealed request for records.
type sealedRecords sealedLookup

func (l *sealedLookup) serveRecords(body []byte) {
	l.server.records(&web.Request{Conn: l.conn, Reader: l.job.Reader, Arrived: l.job.Arrived, Body: body, Response: (*sealedRecords)(l)})
}

// Send does not pad, since the size of an update depends on no lookup.
func (l *sealedRecords) Send(head *web.Head, body []byte, _ bool) {
	plain := ohttp.Response{Status: head.Code(), ContentType: web.TextType, Body: body}
	if plain.Status == http.StatusOK {
		plain.ContentType = records.ContentType
	}
	(*sealedLookup)(l).seal(plain, func(n int) int { return n })
}
