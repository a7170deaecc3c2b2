package test

import (
	"crypto/tls"
	"net/http"
	"net/http/httptest"
	"strings"
	"sync"
	"testing"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
)

// After a restart, the other server has all of the gateways' streams.
func TestTheShippedBalancersSendFewRequestsToAStalledServerThatHasNoStreams(t *testing.T) {
	t.Parallel()
	const streams, requests = 40, 20
	patient := strings.NewReplacer(" 3s", " 5m", "connect 500ms", "connect 5m", "timeout 500ms", "timeout 5m", "inter 500ms", "inter 5m")
	for program, file := range shippedBalancers {
		t.Run(program, func(t *testing.T) {
			dir := t.TempDir()
			must(local.WriteCertificate(dir+"/server.crt", dir+"/server.key"))
			reached, thaw := make(chan bool, requests), make(chan struct{})
			serve := func(stalled bool) string {
				server := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
					switch r.URL.Path {
					case lookup.StreamPath:
						stream := must(new(websocket.Upgrader).Upgrade(w, r, nil))
						defer stream.Close()
						check(stream.WriteJSON(stalled))
						_, _, _ = stream.ReadMessage() // any, or the stream's end
					case lookup.LookupPath:
						if stalled {
							reached <- true
							<-thaw
						}
					}
				}))
				server.TLS = &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(dir+"/server.crt", dir+"/server.key"))}}
				server.StartTLS()
				t.Cleanup(server.Close)
				return server.URL
			}
			s := balancerSite{dir, loopback(reservePorts(t)), []string{serve(true), serve(false)}, dir + "/server.crt", "localhost"}
			trust := s.start(t, program, patient.Replace(s.fill(file)))
			var asking sync.WaitGroup
			defer asking.Wait()
			defer close(thaw)
			var lost []*websocket.Conn
			for range streams {
				stream, response, err := (&websocket.Dialer{TLSClientConfig: trust}).Dial("wss://"+s.listen+lookup.StreamPath, nil)
				check(err)
				response.Body.Close()
				defer stream.Close()
				var stalled bool
				if check(stream.ReadJSON(&stalled)); stalled {
					lost = append(lost, stream)
				}
			}
			for _, stream := range lost {
				check(stream.WriteJSON("close"))
				_, _, _ = stream.ReadMessage() // which ends once the balancer has passed the close on
			}
			app, stuck := &http.Client{Transport: &http.Transport{TLSClientConfig: trust}}, 0
			for range requests {
				answered := make(chan struct{})
				asking.Go(func() {
					response, err := app.Post("https://"+s.listen+lookup.LookupPath, "", nil)
					check(err)
					response.Body.Close()
					close(answered)
				})
				select {
				case <-reached:
					stuck++
				case <-answered:
				}
			}
			if stuck > 2 {
				t.Errorf("%d of %d requests went to the stalled server", stuck, requests)
			}
		})
	}
}
