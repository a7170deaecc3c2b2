package diskio

import (
	"errors"
	"syscall"
)

// Unreadable reports whether err is how a device or file system says that it cannot give some bytes. They
// may be lost, as in a bad sector, or only out of reach, as while shared storage is away. Only time tells which.
func Unreadable(err error) bool {
	errno, _ := errors.AsType[syscall.Errno](err)
	// Direct reads get a medium error as ENODATA, and a failed integrity check as EILSEQ. File systems use the last two.
	return errno == syscall.EIO || errno == syscall.ENODATA || errno == syscall.EILSEQ || errno == syscall.EBADMSG || errno == errUnclean
}

// errUnclean is Linux's EUCLEAN, which package syscall lacks on other systems.
const errUnclean = syscall.Errno(117)

// NoRoom reports whether err says that the disk is full, or this user's share of it, or that a file has reached a limit on its size.
func NoRoom(err error) bool {
	return errors.Is(err, syscall.ENOSPC) || errors.Is(err, syscall.EDQUOT) || errors.Is(err, syscall.EFBIG)
}

// Damaged reports whether the error of reading a file that should be whole shows that it is not:
// it is missing or short, or its bytes are wrong. Any other failed system call shows nothing about the file.
func Damaged(err error) bool {
	errno, ok := errors.AsType[syscall.Errno](err)
	return err != nil && (!ok || errno == syscall.ENOENT)
}
