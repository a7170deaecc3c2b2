package replica

import (
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// crowdingLasts is how long a provider is reported after a lookup found it crowding a bucket.
	crowdingLasts = time.Hour
	// maxCrowding bounds the providers in a report.
	maxCrowding = 16
)

// crowding holds when each provider was last found crowding a bucket.
type crowding struct {
	mu    sync.Mutex
	found map[index.ProviderNumber]time.Duration
}

// NoteCrowding has the node tell the operator that a provider crowds some bucket.
func (v *Reading) NoteCrowding(n index.ProviderNumber) {
	c := &v.replica.crowding
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.found == nil {
		c.found = map[index.ProviderNumber]time.Duration{}
	}
	maps.DeleteFunc(c.found, func(_ index.ProviderNumber, at time.Duration) bool { return v.replica.env.Now()-at > crowdingLasts })
	if _, known := c.found[n]; known || len(c.found) < maxCrowding {
		c.found[n] = v.replica.env.Now()
	}
}

// ReceiveFromOperator handles a message of loop.OperatorProtocol, on the loop.
func (r *Replica) ReceiveFromOperator(m loop.Message) {
	if m.Role == auth.Admin && r.disk != nil {
		r.env.Send(m.From, loop.Control, replication.EncodeCrowding(r.crowdingProviders()))
	}
}

// crowdingProviders forgets those that no answer shows any more, and returns the rest in order.
func (r *Replica) crowdingProviders() []index.ProviderNumber {
	c := &r.crowding
	c.mu.Lock()
	defer c.mu.Unlock()
	maps.DeleteFunc(c.found, func(n index.ProviderNumber, at time.Duration) bool {
		p, stored := r.disk.view.Provider(n)
		return !stored || p.Hidden || r.env.Now()-at > crowdingLasts
	})
	return slices.Sorted(maps.Keys(c.found))
}
