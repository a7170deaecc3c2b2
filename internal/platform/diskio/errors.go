package diskio

import (
	"errors"
	"io"
	"io/fs"
	"slices"
	"syscall"
)

// A Fault is what an error says about a file. Of errors that are joined, the later in this list counts, so that nothing is given up in haste.
type Fault uint8

const (
	// NoFault is that of nil.
	NoFault Fault = iota
	// Unknown means that the error is not the system's, as when a parser refuses some bytes. Only the caller knows what that shows.
	Unknown
	// Damaged means that the file is missing or short.
	Damaged
	// Own is a failure of the process, such as a lack of descriptors or of permission. It shows nothing about the file.
	Own
	// NoRoom means that the disk is full, or this user's share of it, or that a file has reached a limit on its size.
	NoRoom
	// Unreadable means that a device or file system cannot give some bytes. They may be lost, as in a
	// bad sector, or only out of reach, as while shared storage is away. Only time tells which.
	Unreadable
)

// These are Linux's EUCLEAN and EREMOTEIO, which package syscall lacks on other systems.
const errUnclean, errRemoteIO = syscall.Errno(117), syscall.Errno(121)

// Direct reads get the block layer's own errors, where the page cache would say EIO. File systems use the last two.
var refusals = []syscall.Errno{
	syscall.EIO, syscall.ENODATA, syscall.EILSEQ, syscall.ETIMEDOUT, syscall.ENOLINK, errRemoteIO, syscall.ENODEV, syscall.EBADMSG, errUnclean,
}

// Classify takes the error of using a file that should be whole.
func Classify(err error) Fault {
	switch e := err.(type) { //nolint:errorlint // It visits every error that err wraps.
	case nil:
		return NoFault
	case syscall.Errno:
		return classifyErrno(e)
	case interface{ Unwrap() error }:
		return max(Unknown, Classify(e.Unwrap()))
	case interface{ Unwrap() []error }:
		fault := Unknown
		for _, joined := range e.Unwrap() {
			fault = max(fault, Classify(joined))
		}
		return fault
	}
	if errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) || errors.Is(err, fs.ErrNotExist) {
		return Damaged
	}
	return Unknown
}

func classifyErrno(errno syscall.Errno) Fault {
	switch {
	case slices.Contains(refusals, errno):
		return Unreadable
	case errno == syscall.ENOSPC || errno == syscall.EDQUOT || errno == syscall.EFBIG:
		return NoRoom
	case errno == syscall.ENOENT:
		return Damaged
	}
	return Own
}
