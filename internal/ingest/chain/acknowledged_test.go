package chain

import (
	"math"

	"github.com/hushdex/hushdex/internal/index"
)

func allAcknowledged() (_, _ index.Position) { return math.MaxUint64, math.MaxUint64 }
