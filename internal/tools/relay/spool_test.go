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
	"github.com/hushdex/hushdex/internal/web"
)

func noise(size int) []byte {
	data := make([]byte, size)
	must(rand.NewChaCha8([32]byte{}).Read(data))
	return data
}

func TestTheIndexSeesNeitherAReadersSpeedNorItsLeaving(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		for _, size := range []int{0, chunkSize, 2*chunkSize + 1, 1 << 20} {
			encapsulated := noise(size)
			url, reader := start(t, func(w http.ResponseWriter, r *http.Request) {
				if string(must(io.ReadAll(r.Body))) == "sized" {
					w.Header().Set("Content-Length", strconv.Itoa(size))
				}
				w.Header().Set("Content-Type", ohttp.ResponseType)
				time.Sleep(100 * time.Millisecond)
				began := time.Now()
				if _, err := w.Write(encapsulated); err != nil || time.Since(began) > 0 || r.Context().Err() != nil {
					t.Errorf("the index took %s to write %d bytes: %v, %v", time.Since(began), size, err, r.Context().Err())
				}
			})
			for _, request := range []string{"sized", "chunked"} {
				for _, patience := range []time.Duration{50 * time.Millisecond, time.Second, 10 * time.Second} {
					ctx, cancel := context.WithTimeout(t.Context(), patience)
					if response, err := ohttp.Post(ctx, reader.Transport, url, []byte(request)); err == nil {
						time.Sleep(5 * time.Second)
						if got, _ := io.ReadAll(response.Body); ctx.Err() == nil && !bytes.Equal(got, encapsulated) {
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

func TestStallingReadersAreBoundedAndGetNobodyRefused(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		large := noise(8 << 20)
		url, reader := start(t, func(w http.ResponseWriter, r *http.Request) {
			size := must(strconv.Atoi(string(must(io.ReadAll(r.Body)))))
			w.Header().Set("Content-Type", ohttp.ResponseType)
			w.Header().Set("Content-Length", strconv.Itoa(size))
			if _, err := w.Write(large[:size]); err != nil {
				t.Errorf("the index saw that the relay had no room: %v", err)
			}
		})
		ask := func(size int) (status int, body io.Reader) {
			response := must(ohttp.Post(t.Context(), reader.Transport, url, fmt.Append(nil, size))) //nolint:bodyclose // it is, below
			t.Cleanup(func() { response.Body.Close() })
			synctest.Wait()
			return response.StatusCode, response.Body
		}
		wantWhole := func(size int) {
			if status, body := ask(size); status != http.StatusOK || !bytes.Equal(must(io.ReadAll(body)), large[:size]) {
				t.Errorf("%d bytes: %d", size, status)
			}
		}
		status := http.StatusOK
		for waiting := 0; status == http.StatusOK; waiting += len(large) {
			if status, _ = ask(len(large)); waiting > web.MaxHeld/2 {
				t.Fatal("one address holds over half")
			}
		}
		if status != http.StatusTooManyRequests {
			t.Error(status)
		}
		wantWhole(17 << 10) // the usual size always has room
		time.Sleep(time.Second)
		wantWhole(len(large))
	})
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

func post(t *testing.T, transport http.RoundTripper, url, encapsulated string) (status int) {
	response, err := ohttp.Post(t.Context(), transport, url, []byte(encapsulated))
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
		url := serve(t, network, must(New([]string{network.Serve(index), network.Serve(index)}, "", transport, nil)))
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
