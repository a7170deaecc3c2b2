package diskio

import (
	"log/slog"
	"os"
	"os/exec"
	"sync"
	"syscall"
	"testing"
	"time"
)

// FUSE refuses RWF_NOWAIT, as NFS and overlayfs do.
func TestSubmitDoesNotWaitForAFileSystemThatHangs(t *testing.T) {
	if _, err := exec.LookPath("bindfs"); err != nil || os.Getuid() != 0 {
		t.Skip("needs bindfs and root")
	}
	backing, mounted := t.TempDir(), t.TempDir()
	must(t, os.WriteFile(backing+"/file", make([]byte, maxSector), 0o600))
	server := exec.Command("bindfs", "-f", backing, mounted)
	must(t, server.Start())
	ended := make(chan error, 1)
	go func() { ended <- server.Wait() }()
	f, err := Open(Disk, mounted+"/file")
	for ; err != nil; f, err = Open(Disk, mounted+"/file") {
		if time.Sleep(time.Millisecond); len(ended) > 0 {
			t.Skip("cannot mount:", <-ended)
		}
	}
	var waiting sync.WaitGroup
	q := NewQueue(func(reads []*Read) { waiting.Add(-len(reads)) }, slog.New(slog.DiscardHandler))
	submit := func(n int) {
		waiting.Add(n)
		for range n {
			q.Submit([]*Read{{File: f, Size: 1}}, nil)
		}
	}
	submit(1)
	waiting.Wait()

	must(t, server.Process.Signal(syscall.SIGSTOP))
	rescue := time.AfterFunc(20*time.Second, func() { _ = server.Process.Signal(syscall.SIGCONT) })
	if submit(ringSize); !rescue.Reset(0) {
		t.Error("Submit waited for the file system")
	}
	waiting.Wait()
	q.Close()
	must(t, f.Close())
	must(t, syscall.Unmount(mounted, syscall.MNT_DETACH))
	must(t, <-ended)
}
