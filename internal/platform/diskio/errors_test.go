package diskio

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"syscall"
	"testing"
)

func TestEveryWrappedErrorCountsTowardAFault(t *testing.T) {
	for want, errs := range map[Fault][]error{
		NoFault:    {nil},
		Unknown:    {errors.New("bad checksum")},
		Damaged:    {io.EOF, fs.ErrNotExist, &fs.PathError{Err: syscall.ENOENT}},
		Own:        {syscall.EMFILE, syscall.ENOMEM, errors.Join(syscall.ENOENT, syscall.EACCES)},
		NoRoom:     {syscall.ENOSPC, fmt.Errorf("writing: %w", syscall.EDQUOT)},
		Unreadable: {syscall.EIO, syscall.ETIMEDOUT, syscall.ENOLINK, errors.Join(syscall.ENOENT, &fs.PathError{Err: syscall.EIO})},
	} {
		for _, err := range errs {
			if got := Classify(err); got != want {
				t.Errorf("%v is fault %d, not %d", err, got, want)
			}
		}
	}
}
