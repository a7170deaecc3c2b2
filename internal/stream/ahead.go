package stream

import (
	"context"
	"math/rand/v2"
	"time"
)

// aheadEvery spreads an asker's handshakes with many new nodes, and is shorter than the time after which a server closes an unused stream.
const aheadEvery = 10 * time.Second

// ConnectAhead is to follow each new table of the router. For as long as some groups own no shard, and the pool is in use, it keeps
// streams to their nodes. Otherwise every asker would shake hands with all of them just as they take over, while its lookups wait.
func (p *Pool[Q, K]) ConnectAhead() {
	if len(p.config.Router.Table().Joining()) > 0 && !p.connectingAhead.Swap(true) {
		p.Go(func() {
			p.askJoining()
			p.connectingAhead.Store(false)
			p.ConnectAhead()
		})
	}
}

// askJoining takes aheadEvery. Each asker goes in an order of its own.
func (p *Pool[Q, K]) askJoining() {
	turn, cancel := context.WithTimeout(p.life, aheadEvery)
	defer cancel()
	if joining := p.config.Router.Table().Joining(); p.used.Swap(false) {
		pace := time.Tick(aheadEvery / time.Duration(max(len(joining), 100)))
		for _, i := range rand.Perm(len(joining)) {
			p.Ask(joining[i])
			select {
			case <-pace:
			case <-turn.Done():
				return
			}
		}
	}
	<-turn.Done()
}
