package local

import (
	"context"
	"net"
	"os/exec"
	"sync"
	"testing"
)

func TestReservedPortsAreFreeAndDistinctWhileChildrenStart(t *testing.T) {
	ctx, stop := context.WithCancel(t.Context())
	var children sync.WaitGroup
	defer children.Wait()
	defer stop()
	children.Go(func() {
		for exec.CommandContext(ctx, "true").Run() == nil {
		}
	})

	taken := map[int]bool{}
	for range 30 {
		ports, err := ReservePorts(blockSize)
		if err != nil {
			t.Fatal(err)
		}
		defer ports.Release()
		if taken[ports.Base] {
			t.Fatalf("port %d was reserved twice", ports.Base)
		}
		taken[ports.Base] = true
		last, err := net.Listen("tcp", loopback(ports.Base+blockSize-1))
		if err != nil {
			t.Fatal(err)
		}
		if checkFree(ports.Base, blockSize) == nil {
			t.Error("a port in use counts as free")
		}
		last.Close()
	}
}
