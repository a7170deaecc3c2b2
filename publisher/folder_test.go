package publisher

import (
	"bytes"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"syscall"
	"testing"

	"github.com/hushdex/hushdex/internal/platform/wal"
)

func TestAFailedPublishAddsNothingOrSaysThatItMayHave(t *testing.T) {
	t.Cleanup(func() { writeFile = wal.WriteFile })
	for _, count := range []int{1, packAfter + 1} {
		for faults := range 16 {
			writeFile = wal.WriteFile
			p := openFor(t, t.TempDir(), nil)
			before, left := must(p.Publish(t.Context(), uploading(-1)))[0].Ad(), faults<<1
			writeFile = func(path string, data []byte) error {
				must(0, os.WriteFile(path, data, 0o600))
				if left >>= 1; left&1 != 0 { // as when the folder's sync fails
					return syscall.EIO
				}
				return nil
			}
			_, err := p.Publish(t.Context(), uploads(count)...)
			_, unknown := errors.AsType[*UnknownOutcomeError](err)
			if moved := must(must(Open(p.cfg)).Head()) != before; moved != (err == nil || unknown) {
				t.Errorf("%d changes, faults %04b: the head moved: %v, and the error is %v", count, faults, moved, err)
			}
		}
	}
}

func TestDamageToAnyFileIsAnErrorThatNamesIt(t *testing.T) {
	flip := func(data []byte) []byte { data[10] ^= 1; return data }
	lose := func([]byte) []byte { return nil }
	for _, c := range []struct {
		uploads int
		file    string
		spoil   func([]byte) []byte
	}{
		{1, "key", flip},
		{1, "v1/*/bafy*", flip},
		{1, "v1/*/bagu*", func(data []byte) []byte { return bytes.Replace(data, []byte(`"MA"`), []byte(`"MQ"`), 1) }}, // the context ID, which is not signed
		{1, "v1/*/indexes.json", func(data []byte) []byte { return bytes.Replace(data, []byte("own_path"), []byte("own_pati"), 1) }},
		{1, "v1/*/head", lose},
		{packAfter + 1, "v1/*/head", lose},
	} {
		p := openFor(t, t.TempDir(), nil)
		must(p.Publish(t.Context(), uploads(c.uploads)...))
		path := must(filepath.Glob(filepath.Join(p.cfg.Dir, c.file)))[0]
		data := c.spoil(must(os.ReadFile(path)))
		if must(0, os.Remove(path)); data != nil {
			must(0, os.WriteFile(path, data, 0o600))
		}
		p.cfg.Key = nil
		p, err := Open(p.cfg)
		if err == nil {
			_, err = p.Addr()
			err = errors.Join(err, p.Check())
		}
		if !strings.Contains(fmt.Sprint(err), path) {
			t.Errorf("%s, after %d uploads: %v", c.file, c.uploads, err)
		}
	}
}
