package local

import (
	"context"
	"net"
	"os"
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

func TestAFolderKeepsItsPortsReservedUntilItIsRemoved(t *testing.T) {
	// The processes end at once, so each cluster is closed again. Its folder remembers the ports.
	startAndClose := func(dir string) (base int) {
		o := Options{Binary: "false", Dir: dir}
		if _, err := Start(t.Context(), o); err == nil {
			t.Fatal("a cluster started without a program")
		}
		s, err := loadSettings(o)
		if err != nil || s.BasePort == 0 {
			t.Fatalf("the folder remembers %+v: %v", s, err)
		}
		return s.BasePort
	}
	dir := t.TempDir()
	base := startAndClose(dir)
	startAndClose(t.TempDir())
	if claim, err := net.ListenPacket("udp", loopback(base)); err == nil {
		claim.Close()
		t.Error("another cluster could reserve the ports that a closed one will use again")
	}

	for range endBlock - firstBlock + 1 { // or the blocks would run out
		if err := os.RemoveAll(dir); err != nil {
			t.Fatal(err)
		}
		dir = t.TempDir()
		if _, err := reserveForFolder(dir, blockSize); err != nil {
			t.Fatal(err)
		}
	}
}
