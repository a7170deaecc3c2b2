package admin

import (
	"cmp"
	"context"
	"fmt"
	"io"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/peer"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
)

// Revoke takes away the permission of publisher ids[1] to speak for provider ids[0]. It can be repeated, but fails for a permission that was never given.
func Revoke(ctx context.Context, c wire.Client, _ io.Writer, ids []peer.ID) error {
	provider, publisher := ids[0], ids[1]
	v, err := viewOf(ctx, c, provider)
	if err != nil {
		return err
	}
	switch v = cmp.Or(v, &view{}); {
	case slices.Contains(slices.Concat(v.policy.Publishers, v.policy.Revoked, v.policy.Succession), publisher):
	case publisher != provider:
		return fmt.Errorf("nothing was revoked: publisher %s was never allowed to speak for provider %s. The provider's ID comes first", publisher, provider)
	case v.rebuild.State == "" && len(v.policy.Succession) == 0:
		return fmt.Errorf("nothing was revoked: a provider's own key keeps its right, and no rebuild of %s waits for it. To stop it, use `hushdex provider deny`", provider)
	}
	_, err = c.Send(time.Now(), &operator.Command{Verb: operator.RevokePublisher, Peer: provider, Publisher: publisher})(ctx)
	return err
}
