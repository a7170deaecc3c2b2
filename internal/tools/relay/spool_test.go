package relay

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"math/rand/v2"
	"net/http"
	"strconv"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/memnet"
)

func noise(size int) []byte {
	data := make([]byte, size)
	must(rand.NewChaCha8([32]byte{}).Read(data))
	return data
}

func TestTheIndexSeesNeitherAReadersSpeedNorItsLeaving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, size := range []int{0, chunkSize, 2*chunkSize + 1, 1 << 20} {
			sealed := noise(size)
			url, reader := start(t, func(w http.ResponseWriter, r *http.Request) {
				if string(must(io.ReadAll(r.Body))) == "sized" {
					w.Header().Set("Content-Length", strconv.Itoa(size))
				}
				w.Header().Set("Content-Type", ohttp.ResponseType)
				time.Sleep(100 * time.Millisecond)
				began := time.Now()
				if _, err := w.Write(sealed); err != nil || time.Since(began) > 0 || r.Context().Err() != nil {
					t.Errorf("the index took %s to write %d bytes: %v, %v", time.Since(began), size, err, r.Context().Err())
				}
			})
			for _, request := range []string{"sized", "chunked"} {
				for _, patience := range []time.Duration{50 * time.Millisecond, time.Second, 10 * time.Second} {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					if response, err := ohttp.Post(ctx, reader.Transport, url, []byte(request)); err == nil {
						time.Sleep(5 * time.Second)
						if got, _ := io.ReadAll(response.Body); ctx.Err() == nil && !bytes.Equal(got, sealed) {
							t.Errorf("the slow reader got %d bytes of %d: %s", len(got), size, response.Status)
						}
						response.Body.Close()
					}
					cancel()
					time.Sleep(time.Second)
				}
			}
		}
	})
}

func TestResponsesThatWaitForReadersAreBounded(t *testing.T) {
	var s spool
	large := make([]byte, 4<<20)
	fill := func(addr string, size int) (*spooled, error) {
		body, source := &spooled{spool: &s, reader: readerOf(addr)}, bytes.NewReader(large[:size])
		err := body.fill(&http.Response{ContentLength: int64(size), Body: io.NopCloser(source)})
		if source.Len() > 0 {
			t.Errorf("the index saw that the relay had no room: %v", err)
		}
		return body, err
	}
	var waiting []*spooled
	for body, err := fill("192.0.2.1:1", len(large)); err == nil; body, err = fill("192.0.2.1:1", len(large)) {
		if waiting = append(waiting, body); len(waiting)*len(large) > spoolChunks*chunkSize/3 {
			t.Fatal("one reader holds over a third")
		}
	}
	waiting = append(waiting, must(fill("192.0.2.2:1", len(large))))
	for i := 0; s.reserve(readerOf(fmt.Sprintf("[2001:db8:%x::]:1", i)), 1); i++ {
		if s.total > spoolChunks {
			t.Fatal("many readers pass the bound")
		}
	}
	waiting = append(waiting, must(fill("192.0.2.1:1", 17<<10))) // the usual size always has room
	for _, body := range waiting {
		body.close()
	}
	if n := s.held[readerOf("192.0.2.1:1")]; n != 0 {
		t.Errorf("%d chunks were not given back", n)
	}
}

func TestACutResponseIsAnError(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		url, reader := start(t, func(w http.ResponseWriter, _ *http.Request) {
			w.Header().Set("Content-Type", ohttp.ResponseType)
			w.Write(noise(100 << 10))
			panic(http.ErrAbortHandler)
		})
		if status := post(t, reader.Transport, url, "sealed"); status != http.StatusBadGateway {
			t.Error(status)
		}
	})
}

func post(t *testing.T, transport http.RoundTripper, url, sealed string) (status int) {
	response, err := ohttp.Post(t.Context(), transport, url, []byte(sealed))
	if err != nil {
		t.Error(err)
		return 0
	}
	response.Body.Close()
	return response.StatusCode
}

func TestARequestIsNeverSentTwice(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var arrivals atomic.Int32
		index := http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) {
			if string(must(io.ReadAll(r.Body))) == "dropped" {
				arrivals.Add(1)
				panic(http.ErrAbortHandler)
			}
			time.Sleep(time.Millisecond)
			w.Header().Set("Content-Type", ohttp.ResponseType)
		})
		network, transport := memnet.New(t), NewTransport(nil)
		transport.Proxy, transport.DialContext = nil, network.Dial
		url := network.Serve(must(New([]string{network.Serve(index), network.Serve(index)}, transport, nil)))
		var idle sync.WaitGroup // leaves many kept connections to each find URL
		for range 50 {
			idle.Go(func() { post(t, network.Transport(), url, "answered") })
		}
		idle.Wait()
		if status := post(t, network.Transport(), url, "dropped"); status != http.StatusBadGateway || arrivals.Load() != 1 {
			t.Errorf("the request came %d times, and the reader got %d", arrivals.Load(), status)
		}
		time.Sleep(probeTimeout)
	})
}
