package carmirror

import (
	"bufio"
	"bytes"
	"compress/gzip"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math"
	"time"

	"github.com/ipfs/go-cid"
	"github.com/ipld/go-car/v2"
)

const (
	// silence is how long a mirror may take to start a file, and to send each further progressBytes of it.
	silence       = 10 * time.Second
	progressBytes = 256 << 10
	// skipBytes is how much is passed over between two looks at the caller's context.
	skipBytes = 64 << 10
)

var errSilent = fmt.Errorf("it has sent under %d KiB in %v", progressBytes>>10, silence)

// A download is the bytes of a file, as the mirror sends them. It outlives the call that began it.
type download struct {
	ctx    context.Context
	cancel context.CancelCauseFunc
	body   io.ReadCloser
	// patience is what is left of silence, and due is how many bytes would renew it.
	patience time.Duration
	due      int
	// failure is why the mirror did not send the file. Any other error is a flaw of the file itself.
	failure error
}

// await runs a call that waits for the mirror, and ends the download if that uses up its patience.
func (d *download) await(call func() error) error {
	began, timer := time.Now(), time.AfterFunc(d.patience, func() { d.cancel(errSilent) })
	err := call()
	timer.Stop()
	d.patience -= time.Since(began)
	if err != nil && d.ctx.Err() != nil {
		err = context.Cause(d.ctx)
	}
	return err
}

func (d *download) Read(into []byte) (n int, err error) {
	err = d.await(func() error {
		n, err = d.body.Read(into)
		return err
	})
	if d.due -= n; d.due <= 0 {
		d.patience, d.due = silence, progressBytes
	}
	if err != nil && !errors.Is(err, io.EOF) {
		d.failure = err
	}
	return n, err
}

// A file is a CAR file that is read once, from its start. It holds no block in memory.
// go-car's reader would allocate each block before its CID could be seen, and outside the worker's budget.
type file struct {
	download
	// sections has the CAR's header and its blocks, each after its length. block is what is left of the current one.
	sections *bufio.Reader
	block    io.LimitedReader
}

// openFile returns an advertisement's file, which lasts until it is closed or ctx ends.
func openFile(ctx context.Context, m *mirror, ad cid.Cid) (*file, error) {
	f := &file{download: download{patience: silence, due: progressBytes}}
	f.ctx, f.cancel = context.WithCancelCause(ctx)
	err := f.await(func() (err error) {
		f.body, err = m.open(f.ctx, ad)
		return err
	})
	if err != nil {
		f.cancel(nil)
		return nil, err
	}
	return f, nil
}

func (f *file) close() {
	_ = f.body.Close() // nothing was written
	f.cancel(nil)
}

// begin reads up to the first block.
func (f *file) begin() error {
	r := bufio.NewReaderSize(&f.download, 32<<10)
	if magic, _ := r.Peek(2); bytes.Equal(magic, []byte{0x1f, 0x8b}) { // An error comes again with the next read.
		unzipped, err := gzip.NewReader(r)
		if err != nil {
			return err
		}
		r = bufio.NewReader(unzipped)
	}
	if pragma, _ := r.Peek(car.PragmaSize); bytes.Equal(pragma, car.Pragma) {
		var header car.Header
		_, _ = r.Discard(car.PragmaSize) // It is in the buffer.
		if _, err := header.ReadFrom(r); err != nil {
			return err
		}
		const maxPadding = 1 << 20
		if _, err := r.Discard(int(min(header.DataOffset-car.PragmaSize-car.HeaderSize, maxPadding))); err != nil {
			return err
		}
		r = bufio.NewReader(io.LimitReader(r, int64(header.DataSize)))
	}
	f.sections, f.block.R = r, r
	return f.nextSection()
}

func (f *file) nextSection() error {
	size, err := binary.ReadUvarint(f.sections)
	f.block.N = int64(min(size, math.MaxInt64))
	return err
}

// seek goes on to the next block that is listed under link, and leaves its bytes in f.block. It returns io.EOF if there is none.
// If ctx ends first, a later call can go on from where this one was.
func (f *file) seek(ctx context.Context, link cid.Cid) error {
	if f.sections == nil {
		if err := f.begin(); err != nil {
			return err
		}
	}
	for name := link.Bytes(); ; {
		if err := ctx.Err(); err != nil {
			return err
		}
		if f.block.N > 0 {
			if _, err := io.CopyN(io.Discard, &f.block, min(f.block.N, skipBytes)); err != nil {
				return fmt.Errorf("a block is cut short: %s", err.Error())
			}
			continue
		}
		if err := f.nextSection(); err != nil {
			return err
		}
		if start, _ := f.sections.Peek(len(name)); f.block.N >= int64(len(name)) && bytes.Equal(start, name) {
			_, err := io.CopyN(io.Discard, &f.block, int64(len(name)))
			return err
		}
	}
}

// atEnd reports whether no block is left. If so, it reads past the usual short index, which frees the connection for another file.
func (f *file) atEnd() bool {
	_, err := f.sections.Peek(1)
	if err != nil {
		_, _ = io.CopyN(io.Discard, &f.download, 4096)
	}
	return err != nil
}
