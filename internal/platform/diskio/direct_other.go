//go:build !linux

package diskio

import (
	"errors"

	"github.com/cockroachdb/pebble/v2/vfs"
)

// Disk is the system's own.
var Disk = vfs.Default

func loadExtents(uintptr) {}

// Only on Linux do files bypass the page cache, so none of the rest is called.
func bypassCache(uintptr) (sector int) { return 1 }

func readDirect(uintptr, []byte, int64) (int, error) { return 0, errors.ErrUnsupported }
func truncate(uintptr, int64) error                  { return errors.ErrUnsupported }

type ring struct{ queue *Queue }

func newRing(*Queue) (*ring, error)                 { return nil, errors.ErrUnsupported }
func newRingWithBell(*Queue) (*ring, error)         { return nil, errors.ErrUnsupported }
func (*ring) submit([]*Read)                        {}
func (*ring) take(finished []*Read) ([]*Read, bool) { return finished, false }
func (*ring) idle() bool                            { return true }
func (*ring) resubmit()                             {}
func (*ring) close()                                {}
