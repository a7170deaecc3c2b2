package web

import (
	"crypto/tls"
	"io"
	"net"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/platform/socket"
)

// A burst of pings that takes under a stint had no turn to take, however many connections sent one.
func TestAServerThatIsBehindMakesShortFloodsOfFramesTakeTurns(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		for _, test := range []struct {
			waited          time.Duration
			jobs, takesTurn bool
		}{{0, false, false}, {admission.Timely, true, false}, {admission.Timely, false, true}} {
			c, began := &Conn{server: s.Server, socket: new(socket.Conn)}, time.Now()
			(*socketOwner)(c).Received(began.Add(-test.waited), began, true)
			for range 20 {
				time.Sleep(RequestCost)
				c.queued = test.jobs
				c.step()
			}
			if c.working.After(began) != test.takesTurn {
				t.Errorf("%+v was not so", test)
			}
		}
	})
}

// A costlyStream takes as long over each byte as TLS does over a key update.
type costlyStream struct{ net.Conn }

func (costlyStream) Read([]byte) (int, error) {
	time.Sleep(RequestCost)
	return 1, nil
}

func TestAServerThatIsBehindMakesFloodsInsideTLSTakeTurns(t *testing.T) {
	run(t, false, func(t *testing.T, s *testServer) {
		for reads, takesTurn := range map[int]bool{2: false, 20: true} {
			c, began := &Conn{server: s.Server, socket: new(socket.Conn), stream: costlyStream{}}, time.Now()
			(*socketOwner)(c).Received(began.Add(-admission.Timely), began, true)
			if must(io.ReadFull((*input)(c), make([]byte, reads))); c.working.After(began) != takesTurn {
				t.Errorf("%d reads took a turn: %v", reads, !takesTurn)
			}
		}
	})
}

func TestAHandshakeCostsAllTheTimeFromItsTurnToItsReply(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		const preempted = 7 * time.Millisecond
		var cost time.Duration
		s := start(t, Config{Handler: func(r *Request) {
			cost = r.Conn.shook
			r.Response.Send(okHead, []byte("first"), true)
		}}, true)
		s.config.TLS.Certificates, s.config.TLS.GetCertificate = nil, func(*tls.ClientHelloInfo) (*tls.Certificate, error) {
			time.Sleep(preempted)
			return &s.tls.Certificates[0], nil
		}
		reader := s.dialFrames()
		reader.ask(1, "/p", true)
		if reader.want(t, "1:200|first|end"); cost != preempted {
			t.Errorf("a handshake that took %v cost %v", preempted, cost)
		}
	})
}
