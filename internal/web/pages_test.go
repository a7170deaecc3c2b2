package web

import (
	"strconv"
	"testing"
	"testing/synctest"
)

func TestPagesFromElsewhereAreToldFromLocalPrograms(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := start(t, Config{Handler: func(r *Request) {
			r.Response.Send(okHead, strconv.AppendBool(nil, r.FromElsewhere("copy.example")), true)
		}}, false)
		for header, want := range map[string]bool{
			"Host: 127.0.0.1:7380":                  false,
			"Host: [::1]:7380":                      false,
			"Host: LOCALHOST":                       false,
			"Host: 10.0.0.5:7380":                   false,
			"Host: copy.example:7380":               false,
			"Host: host.docker.internal:7390":       false,
			"Host: copy:7380":                       false,
			"Host: copy.readers.svc.cluster.local.": false,
			"Host: 127.0.0.1\r\nOrigin: moz-extension://abc\r\nSec-Fetch-Site: cross-site":   false,
			"Host: 127.0.0.1\r\nOrigin: http://localhost:5173\r\nSec-Fetch-Site: cross-site": false,

			"Host: rebound.example:7380":                                true,
			"Host: internal.example":                                    true,
			"Host: site.example.":                                       true,
			"Host: copy:7380\r\nOrigin: http://copy:7380":               true,
			"Host: localhost.example":                                   true,
			"Host: 127.0.0.1\r\nOrigin: https://site.example":           true,
			"Host: 127.0.0.1\r\nOrigin: http://10.9.0.1:8080":           true,
			"Host: 127.0.0.1\r\nOrigin: http://cid.ipfs.localhost:8080": true,
			"Host: 127.0.0.1\r\nOrigin: null":                           true,
			"Host: 127.0.0.1\r\nSec-Fetch-Site: cross-site":             true,
		} {
			t.Log(header)
			s.dial().send("GET / HTTP/1.1\r\n"+header+"\r\n\r\n").want(200, strconv.FormatBool(want))
		}
	})
}
