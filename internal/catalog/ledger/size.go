package ledger

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
)

// flaw returns why ad must be rejected whoever serves it, or "".
func (s *state) flaw(ad *wire.Ad) string {
	if ad.Invalid != "" || !ad.Extends {
		return ad.Invalid
	}
	if _, fits := s.rules().FitExtension(ad); !fits {
		return fmt.Sprintf("its %d extended providers are past the limit of %d bytes, even with one address each",
			len(ad.Extension.Providers), s.rules().ExtensionLimit(ad))
	}
	return ""
}
