package chain

import (
	"context"
	"errors"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/ingest/chain/reach"
	"github.com/hushdex/hushdex/internal/ingest/chain/round"
	"github.com/hushdex/hushdex/internal/ingest/chain/silence"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// Probe finds out whether the follower could fetch what the chain needs, and changes nothing in the
// ledger. It is for a worker that does not have the chain. It returns when to call it again and,
// if another follower has a walk or a backlog that a step of this one would undo, that one's last token.
func (f *Follower) Probe(ctx context.Context) (again time.Duration, busy wire.Token, err error) {
	f.silence = silence.Count{}
	f.live.StopFetching()
	chain, err := f.Ledger.Publisher(ctx, f.Publisher, f.Open)
	if err != nil {
		return f.retryAfter(f.Runtime.Now()), busy, err
	} else if chain.Contact.Position == 0 {
		return 0, busy, round.ErrForgotten
	}
	if f.live.MovedByOthers(chain.Token, f.Session) {
		f.Close()
	}
	if session := chain.Token.Session; chain.Lag > 1 && session != 0 && session != f.Session {
		busy = chain.Token
	}
	found, err := f.probe(ctx, &chain, f.reach.DoubtsBlocks())
	if ctx.Err() != nil {
		return 0, busy, ctx.Err()
	}
	f.reach.JudgeProbe(found, &chain, busy != wire.Token{})
	f.probed = true
	return f.retryAfter(f.Runtime.Now()), busy, err
}

// Probed reports whether any call of Probe has come to a result.
func (f *Follower) Probed() bool { return f.probed }

// CanFetch reports whether a probe of blocks would succeed. It changes nothing.
func (f *Follower) CanFetch(ctx context.Context) bool {
	chain, err := f.Ledger.Publisher(ctx, f.Publisher, f.Open)
	if err != nil {
		return false
	}
	found, _ := f.probe(ctx, &chain, true)
	return found == reach.Reaches
}

func (f *Follower) probe(ctx context.Context, chain *wire.Publisher, doubtsBlocks bool) (reach.Reach, error) {
	if chain.Barred != "" {
		return reach.Reaches, nil
	}
	head, err := f.askHead(ctx, chain)
	if errors.Is(err, fetch.ErrLocal) {
		return reach.NoBlocks, err
	} else if !head.Defined() {
		return reach.NoHead, err
	}
	world := f.forReading().World
	return reach.Probe(ctx, &world, chain, head, doubtsBlocks)
}
