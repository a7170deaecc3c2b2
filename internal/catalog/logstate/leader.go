package logstate

import (
	"encoding/binary"
	"errors"
	"log/slog"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/control"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

// ErrNotProposed means that the log cannot take a record just now.
var ErrNotProposed = errors.New("the catalog cannot take a record just now; try again")

// A Leader is what the parts of a leader share, for as long as one member leads: the log, a clock and chance.
type Leader struct {
	*View
	Epoch replication.Epoch
	// Since is when this member began to lead, and StartedAt when its process started.
	Since, StartedAt time.Duration

	Now    func() time.Duration
	Random func() uint64
	// Propose appends a record, and returns the position that it has if it commits. It fails once the lead is lost.
	Propose func(record []byte) (index.Position, bool)
	// Members returns the catalog's members.
	Members func() []loop.Addr
	// HoldsVersion reports whether a process keeps the cluster version from rising. The operator may be trying the
	// new release, so such a one stays expected until it is forgotten, or another runs at its own URL.
	HoldsVersion func(control.Process) bool
	// BytesSince returns the size of the log past a position.
	BytesSince func(index.Position) int64
	Log        *slog.Logger
}

// Age returns how long this member has led.
func (l *Leader) Age() time.Duration { return l.Now() - l.Since }

// FillRandom fills a secret whose size is a multiple of 8.
func (l *Leader) FillRandom(secret []byte) {
	for i := 0; i < len(secret); i += 8 {
		binary.LittleEndian.PutUint64(secret[i:], l.Random())
	}
}
