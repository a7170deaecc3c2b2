package ledger

import (
	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/address"
	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/index"
)

func (inherited_Data) BeginRefresh(x *tx, id peer.ID) {
	if x.global.Refresh.Holding {
		x.holdIfShort(id)
	}
	if x.provider(id).StillShown {
		x.editProvider(id).StillShown = false
		x.noteRefreshed()
	}
}

func (inherited_Data) EndRefresh(x *tx, id peer.ID) {
	if x.provider(id).Merged {
		x.editProvider(id).Merged = false
	}
}

func (inherited_Data) RefreshesAll(x *tx, p *provider) bool {
	return x.global.Refresh.Classing || p.Merged
}

func (inherited_Data) Misclassed(x *tx, p *provider, c *contextRecord) bool {
	return p.Merged && !x.keepsClass(p, c) || x.global.Refresh.Classing && c.Class == index.Unclassed
}

func (inherited_Data) TrimProvider(x *tx, id peer.ID) bool {
	if !x.global.Refresh.Classing {
		return false
	}
	p := x.provider(id)
	addrs := address.Dialable(p.Addrs)
	extended, dropped := wire.DialableExtended(p.Extended)
	if !dropped && len(addrs) == len(p.Addrs) {
		return false
	}
	p = x.editProvider(id)
	p.Addrs, p.Extended = addrs, extended
	return true
}

func (inherited_Data) TrimContext(x *tx, id peer.ID, contextID []byte) bool {
	if !x.global.Refresh.Classing {
		return false
	}
	extended, dropped := wire.DialableExtended(x.context(x.provider(id).Number, contextID).Extension.Providers)
	if dropped {
		p, c := x.editProvider(id), x.editContext(id, contextID)
		p.ExtendedBytes -= c.Extension.Size()
		c.Extension.Providers = extended
		p.ExtendedBytes += c.Extension.Size()
	}
	return dropped
}
