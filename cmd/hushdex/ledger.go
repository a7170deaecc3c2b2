//go:build !tapes

package main

import "github.com/hushdex/hushdex/internal/catalog/ledger"

var newLedger = ledger.New
