package web

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/gorilla/websocket"
)

// Connections share framers and buffers, reuse a stream, and put their header tables away between requests.
func TestHTTP2StreamsGetTheirOwnAnswersBesideResetsAndChangingHeaders(t *testing.T) {
	onSockets(t, func(t *testing.T, s *socketServer) {
		if s.tls == nil {
			t.Skip("HTTP/2 needs TLS")
		}
		var asking sync.WaitGroup
		for client := range uint64(6) {
			conn, _ := s.dial(http2Name, rand.New(rand.NewPCG(3, client)))
			streams := must((&http.Transport{
				HTTP2: &http.HTTP2Config{MaxEncoderHeaderTableSize: 128 << client}, ForceAttemptHTTP2: true,
				DialTLSContext: func(context.Context, string, string) (net.Conn, error) { return conn, nil },
			}).NewClientConn(t.Context(), "https", "a:443"))
			for asker := range 1 + client%3*2 {
				asking.Go(func() {
					for random, left := rand.New(rand.NewPCG(client, asker)), 40; left > 0; left-- {
						askAnything(t, streams, random)
					}
				})
			}
		}
		asking.Wait()
	})
}

func askAnything(t *testing.T, conn http.RoundTripper, random *rand.Rand) {
	ctx, cancel := context.WithCancel(t.Context())
	defer cancel()
	want := strings.Repeat(fmt.Sprint(random.IntN(4)), 1<<random.IntN(11))
	request := must(http.NewRequestWithContext(ctx, http.MethodGet, "https://a/field?x-own", nil))
	request.Header.Set("X-Own", want)
	switch random.IntN(4) {
	case 0:
		request = must(http.NewRequestWithContext(ctx, http.MethodPost, "https://a/queued", strings.NewReader(want)))
	case 1:
		want = string(noise[:random.IntN(100<<10)])
		request.URL.Path, request.URL.RawQuery = "/parts", fmt.Sprint(len(want))
	case 2:
		want, request.URL.Path, request.URL.RawQuery = "late", "/after", "1"
		time.AfterFunc(time.Duration(random.IntN(2000))*time.Microsecond, cancel)
	}
	var got []byte
	response, err := conn.RoundTrip(request)
	if err == nil {
		defer response.Body.Close()
		got, err = io.ReadAll(response.Body)
	}
	if err == nil && string(got) != want || err != nil && ctx.Err() == nil {
		t.Errorf("%s got %.40q and %v, want %.40q", request.URL, got, err, want)
	}
}

func TestPingsBetweenAndInsideMessagesAreAnswered(t *testing.T) {
	onSockets(t, func(t *testing.T, s *socketServer) {
		random := rand.New(rand.NewPCG(4, 0))
		conn, _ := s.dial("http/1.1", random)
		dialer := websocket.Dialer{WriteBufferSize: 64, NetDial: func(string, string) (net.Conn, error) { return conn, nil }}
		stream, response, err := dialer.Dial("ws://a/stream?1", nil)
		must(0, err)
		response.Body.Close()
		unanswered := 0
		stream.SetPongHandler(func(string) error { unanswered--; return nil })
		for range 30 {
			want, message := noise[random.IntN(1000):][:random.IntN(1000)], must(stream.NextWriter(websocket.BinaryMessage))
			for part := range bytes.Lines(want) {
				kind := websocket.PongMessage
				if random.IntN(2) == 0 {
					kind, unanswered = websocket.PingMessage, unanswered+1
				}
				must(0, stream.WriteControl(kind, noise[:random.IntN(126)], time.Time{}))
				must(message.Write(part))
			}
			must(0, message.Close())
			if _, got, err := stream.ReadMessage(); err != nil || !bytes.Equal(got, want) || unanswered != 0 {
				t.Fatalf("got %d bytes of %d, with %d pings unanswered: %v", len(got), len(want), unanswered, err)
			}
		}
	})
}
