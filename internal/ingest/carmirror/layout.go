package carmirror

import (
	"cmp"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"path"
	"sync/atomic"
	"time"

	"github.com/ipfs/go-cid"
)

const (
	// layoutFile is where storetheindex says how a folder's files are spread over subfolders. Without it they are not.
	layoutFile = ".filestore-config.json"
	// layoutKept lets a worker start before the mirror is copied or mounted.
	layoutKept = 10 * time.Second
)

// A mirror is one place that has a CAR file for each of some advertisements.
type mirror struct {
	// name may be logged.
	name   string
	source source
	layout atomic.Pointer[layout]
	// plain is whether the last file that was found was not compressed.
	plain atomic.Bool
}

type layout struct {
	Version string
	// PathSplit has the lengths of the parts of a CID that name its subfolders.
	PathSplit []int
	read      time.Time
	// refusal is set if the mirror has refused to give its layout. A file that is not at the top may then be in a subfolder.
	refusal error
}

func (m *mirror) currentLayout(ctx context.Context) (*layout, error) {
	if l := m.layout.Load(); l != nil && time.Since(l.read) < layoutKept {
		return l, nil
	}
	l := &layout{read: time.Now()}
	file, err := m.source(ctx, layoutFile)
	if err == nil {
		defer file.Close()
		if err = json.NewDecoder(io.LimitReader(file, 4096)).Decode(l); err == nil && l.Version != "v1" {
			err = fmt.Errorf("its version is %.20q, and only v1 is known", l.Version)
		}
	}
	if errors.Is(err, fs.ErrPermission) {
		l.refusal = err
	} else if err != nil && !errors.Is(err, fs.ErrNotExist) {
		return nil, fmt.Errorf("%s: %w", layoutFile, err)
	}
	m.layout.Store(l)
	return l, nil
}

// pathOf returns that of an advertisement's file, without its suffix.
func (l *layout) pathOf(ad cid.Cid) string {
	folder, rest := "", ad.String()
	for _, length := range l.PathSplit {
		if length <= 0 || length > len(rest) {
			break
		}
		folder, rest = path.Join(folder, rest[:length]), rest[length:]
	}
	return path.Join(folder, ad.String())
}

// open returns an advertisement's file, which may be compressed, or fs.ErrNotExist.
func (m *mirror) open(ctx context.Context, ad cid.Cid) (io.ReadCloser, error) {
	l, err := m.currentLayout(ctx)
	if err != nil {
		return nil, err
	}
	suffixes, usual, refusal := map[bool]string{false: ".car.gz", true: ".car"}, m.plain.Load(), l.refusal
	for _, plain := range []bool{usual, !usual} {
		switch file, err := m.source(ctx, l.pathOf(ad)+suffixes[plain]); {
		case err == nil:
			m.plain.Store(plain)
			return file, nil
		case errors.Is(err, fs.ErrPermission):
			refusal = err
		case !errors.Is(err, fs.ErrNotExist):
			return nil, err
		}
	}
	return nil, cmp.Or(refusal, fs.ErrNotExist)
}
