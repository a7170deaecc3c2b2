package pebblestore

import (
	"testing"

	"github.com/hushdex/hushdex/internal/read/store/storetest"
)

func TestConformance(t *testing.T) { storetest.Run(t, Open) }
