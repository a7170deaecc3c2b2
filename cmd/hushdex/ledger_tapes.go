//go:build tapes

package main

import "github.com/hushdex/hushdex/internal/catalog/ledger/tape"

// Members of this build record tapes for test/replay. Those have the sealing secret, so it is only for tests.
var newLedger = tape.NewRecorder
