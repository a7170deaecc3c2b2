package admin

import (
	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/index"
)

// Keys returns the Oblivious HTTP keys, with their salts.
func (o *Orders) Keys() (index.OHTTPKeys, error) { return catalog.ReadKeys(o.rows) }
