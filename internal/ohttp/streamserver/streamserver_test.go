package streamserver

import (
	"bytes"
	"errors"
	"io"
	"net/http"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/platform/memnet"
	"github.com/hushdex/hushdex/internal/web"
)

// A testStream has both ends of a stream that awaits some responses, whose IDs count from 0.
type testStream struct {
	*Stream
	t *testing.T
	// messages gets the IDs in each.
	messages chan []uint64
}

func openStream(t *testing.T, requests uint64) testStream {
	network, accepted, stopped := memnet.New(t), make(chan *Stream, 1), make(chan struct{})
	listener := network.Listen()
	go func() {
		defer close(stopped)
		_ = web.Serve(t.Context(), listener, web.Config{Handler: func(r *web.Request) { // the dial fails if this does
			Accept(r, http.Header{}, func(s *Stream, _ []ohttp.StreamRequest, _ time.Time) bool { accepted <- s; return true })
		}}, 0)
	}()
	t.Cleanup(func() { <-stopped })
	socket, response, err := (&websocket.Dialer{NetDialContext: network.Dial}).Dial("ws://"+listener.Addr().String(), nil)
	if err != nil {
		t.Fatal(err)
	}
	defer response.Body.Close()
	t.Cleanup(func() { socket.Close() })
	var message []byte
	for id := range requests {
		message = ohttp.StreamRequest{ID: id}.Append(message)
	}
	if err := socket.WriteMessage(websocket.BinaryMessage, message); err != nil {
		t.Fatal(err)
	}
	s := testStream{<-accepted, t, make(chan []uint64, requests)}
	go s.read(socket)
	return s
}

func (s testStream) read(socket *websocket.Conn) {
	for {
		_, message, err := socket.ReadMessage()
		if err != nil {
			return
		}
		var ids []uint64
		for in := bytes.NewBuffer(message); ; {
			r, err := ohttp.ReadStreamResponse(in)
			if errors.Is(err, io.EOF) {
				break
			}
			in.Next(r.Size)
			ids = append(ids, r.ID)
		}
		s.messages <- ids
	}
}

// expect checks the next message that has arrived by now. Without IDs, there must be none.
func (s testStream) expect(want ...uint64) {
	s.t.Helper()
	synctest.Wait()
	var got []uint64
	if len(s.messages) > 0 {
		got = <-s.messages
	}
	if !slices.Equal(got, want) {
		s.t.Fatalf("got a message of %v, and want %v", got, want)
	}
}

func TestAResponseWaitsOnlyForOthersAndOnlyForAGap(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		s := openStream(t, 8)
		for id := uint64(0); id < 4; id += 2 { // the timer is used again
			s.Add(id, http.StatusOK, nil)
			time.Sleep(gap / 2)
			s.Add(id+1, http.StatusOK, nil)
			s.expect()
			time.Sleep(gap / 2)
			s.expect(id, id+1)
		}
		s.Add(4, http.StatusOK, nil)
		s.Add(5, http.StatusOK, make([]byte, largeResponse))
		s.expect(4)
		s.expect(5)
		s.Add(6, http.StatusOK, nil)
		s.Add(7, http.StatusOK, nil)
		s.expect(6, 7)
	})
}

func TestAGroupSendsInRounds(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		g, a, b := NewGroup(), openStream(t, 4), openStream(t, 1)
		add := func(s testStream, id uint64) {
			g.Add(s.Stream, id, http.StatusOK, nil)
			g.Flush()
		}
		add(a, 0)
		a.expect(0)
		add(a, 1)
		add(b, 0)
		add(a, 2)
		a.expect()
		b.expect()
		time.Sleep(gap)
		a.expect(1, 2)
		b.expect(0)
		g.Flush() // which has nothing to send, and so puts off nothing
		time.Sleep(gap)
		add(a, 3)
		a.expect(3)
	})
}
