//go:build unix

package carmirror

import (
	"context"
	"errors"
	"io"
	"os"
	"path/filepath"
	"syscall"
	"testing"
	"time"
)

// A named pipe blocks as a network mount does when its server has gone: in the open until it has a writer, and then in the read.
func TestAFolderThatHangsIsGivenUp(t *testing.T) {
	dir := t.TempDir()
	pipe := filepath.Join(dir, "a.car")
	must(0, syscall.Mkfifo(pipe, 0o600))
	source := must(openFolder(dir))
	ctx, cancel := context.WithTimeout(t.Context(), 10*time.Millisecond)
	defer cancel()
	if _, err := source(ctx, "a.car"); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("opening gives %v", err)
	}
	defer must(os.OpenFile(pipe, os.O_RDWR, 0)).Close()
	ctx, cancel = context.WithCancel(t.Context())
	file := must(source(ctx, "a.car"))
	cancel()
	if _, err := io.ReadAll(file); err == nil {
		t.Error("the file has ended without an error")
	}
}
