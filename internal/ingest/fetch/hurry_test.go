package fetch

import (
	"net"
	"net/http"
	"runtime"
	"testing"

	"github.com/ipfs/go-cid"
)

func TestMeanwhileRunsOnceWhileTheAnswerIsAwaited(t *testing.T) {
	c := newChain(cid.DagJSON)
	c.extend()
	asked, ran := make(chan struct{}), make(chan struct{})
	serving := listen(t, c.at(adPath))
	refusing := listen(t, func(w http.ResponseWriter, r *http.Request) {
		if r.URL.Path == adPath+"/"+c.head.String() {
			close(asked)
			<-ran
		}
		http.NotFound(w, r)
	})
	// Called too early or too late it would hang, and called again at the second address it would panic.
	ctx := Hurry(t.Context(), func() { <-asked; close(ran) })
	if ad := must(localNetwork(t).Client(c.id, refusing, serving).Advertisement(ctx, c.head)); ad.CID != c.head {
		t.Fatalf("got %s", ad.CID)
	}
}

func TestSpinningBacksOffFromASlowPublisher(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(2))
	listener := must(net.Listen("tcp", "127.0.0.1:0"))
	defer listener.Close()
	ours := must(net.Dial("tcp", listener.Addr().String())).(*net.TCPConn)
	defer ours.Close()
	theirs := must(listener.Accept())
	defer theirs.Close()

	s, ctx := spinner{socket: must(ours.SyscallConn())}, Hurry(t.Context(), func() {})
	spinsIn := func(requests int) (spins int) {
		for range requests {
			if s.rest == 0 {
				spins++
			}
			s.hurry(ctx)
		}
		return spins
	}
	spinsIn(maxRest)
	if spins := spinsIn(10 * (maxRest + 1)); spins != 10 {
		t.Fatalf("it spun %d times in vain, want 10", spins)
	}
	must(theirs.Write([]byte("ab")))
	must(ours.Read(make([]byte, 1))) // so the other byte is there too
	spinsIn(maxRest)
	if spins := spinsIn(100); spins != 100 {
		t.Fatalf("it spun for %d of 100 quick answers", spins)
	}
}
