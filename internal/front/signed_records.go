package front

import (
	"crypto/ed25519"
	"time"

	"github.com/hushdex/hushdex/internal/access"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/version"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/web"
)

// signerPause lets relays find that their copies have the wrong signer or log, and tell their readers to stop using them.
const signerPause = 10 * time.Second

// signedRecords serves a relay's copy of the records. It waits for the cluster version, since an older front's answers vouch for no signer.
func (s *Server) signedRecords(r *web.Request, account *access.Account) {
	if s.keyring() == nil || s.gateways.behind.Load() || s.replica.ClusterVersion() < version.Seventh {
		reject(r, refusals[lookup.Unavailable])
		return
	}
	s.padding.sample() // which the relay's readers will soon need
	s.download(r, s.shareFor(r.Body, r.Reader), &download{account: account, update: records.Respond, signed: true})
}

// sign takes the key only now that the update has been read, so that none signs the position at which it is retired.
// A follower whose copy ended there would seem up to date, and keep a signer that no answer vouches for.
func (s *Server) sign(request, update []byte) response {
	keys := s.keyring()
	if keys == nil {
		return refusals[lookup.Unavailable]
	}
	return response{s.identity().signedHead, records.Sign(keys.Signing, request, update)}
}

// signerOf returns "" for a nil keyring.
func signerOf(keys *ohttp.Keyring) string {
	if keys == nil {
		return ""
	}
	return records.SignerOf(keys.Signing.Public().(ed25519.PublicKey))
}

// noteKeys stops the naming of records for a while if the signing key or the cluster has changed from one placement to the next.
// old is nil at the start, just before which either may have changed.
func (g *relayedGateways) noteKeys(old, next *placement) {
	if old == nil || old.identity.Cluster != next.identity.Cluster || old.OHTTP.Accepted()[0] != next.OHTTP.Accepted()[0] {
		g.namesFrom.Store(time.Now().Add(signerPause).UnixNano())
	}
}
