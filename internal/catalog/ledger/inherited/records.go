package inherited

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/catalog/ledger/classes"
	"github.com/hushdex/hushdex/internal/catalog/ledger/recovery"
	"github.com/hushdex/hushdex/internal/catalog/ledger/rows"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func (Data) BeginRefresh(x *rows.Tx, id peer.ID) {
	if x.Global.Refresh.Holding {
		recovery.HoldIfShort(x, id)
	}
	if x.Provider(id).StillShown {
		x.EditProvider(id).StillShown = false
		x.NoteRefreshed()
	}
}

func (Data) EndRefresh(x *rows.Tx, id peer.ID) {
	if x.Provider(id).Merged {
		x.EditProvider(id).Merged = false
	}
}

func (Data) RefreshesAll(x *rows.Tx, p *rows.Provider) bool {
	return x.Global.Refresh.Classing || p.Merged
}

func (Data) Misclassed(x *rows.Tx, p *rows.Provider, c *rows.Context) bool {
	return p.Merged && !classes.Keeps(x, p, c) || x.Global.Refresh.Classing && c.Class == index.Unclassed
}

func (Data) TrimProvider(x *rows.Tx, id peer.ID) bool {
	if !x.Global.Refresh.Classing {
		return false
	}
	p := x.Provider(id)
	addrs := address.Dialable(p.Addrs)
	extended, dropped := wire.DialableExtended(p.Extended)
	if !dropped && len(addrs) == len(p.Addrs) {
		return false
	}
	p = x.EditProvider(id)
	p.Addrs, p.Extended = addrs, extended
	return true
}

func (Data) TrimContext(x *rows.Tx, id peer.ID, contextID []byte) bool {
	if !x.Global.Refresh.Classing {
		return false
	}
	extended, dropped := wire.DialableExtended(x.Context(x.Provider(id).Number, contextID).Extension.Providers)
	if dropped {
		p, c := x.EditProvider(id), x.EditContext(id, contextID)
		p.ExtendedBytes -= c.Extension.Size()
		c.Extension.Providers = extended
		p.ExtendedBytes += c.Extension.Size()
	}
	return dropped
}
