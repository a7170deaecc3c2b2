package records

import (
	"errors"
	"math/bits"
	"math/rand/v2"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/platform/codec"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// js/src/providers.ts has the same numbers, so that the two clients look alike.
const (
	// A copy may be claimed as seconds or minutes old up to these ages.
	secondsLife, minutesLife = 12 * time.Second, 4 * time.Minute
	// SettleTime is how long it takes every server to reach a version that one has given out.
	SettleTime = 3 * time.Second
	// A renewal is asked for after renewAfter to twice that, at random, so that no reader has a rhythm of its own.
	renewAfter = 4 * time.Second
	// A download follows firstDownload to twice as many lookups without a fresh copy, and may take savedEach bytes for each. After a
	// refusal the next comes at twice the count, or maxDownloadGap lookups later. So the copy never costs much more than it saves.
	firstDownload, savedEach, maxDownloadGap = 32, 8 << 10, 4096
	// lateRenewalAfter lookups make up for the renewal of a copy that is minutes old, which may be large.
	lateRenewalAfter = lookup.MaxRenewalSize / savedEach
)

// A ProviderCopy holds the providers' records for a reader that keeps no others. What the reader sends depends only on when it has
// made lookups, and on what the preambles said. It is safe for concurrent use, and the zero value is ready.
type ProviderCopy struct {
	// Intern, if set, may return an equal version in place of making one. It lets many copies in one process share their memory.
	Intern func(mark lookup.Mark, build func() *Version) *Version

	mu sync.Mutex
	// newest and before are zero if there is no such version.
	newest, before datedVersion
	renewAt        time.Time
	// unserved counts the lookups since the copy was last fresh, of which the last was at lastUsed. At downloadAt of them, it is downloaded.
	unserved, downloadAt int
	lastUsed             time.Time
	downloading          bool
	// drops counts the calls of Drop.
	drops atomic.Uint64
}

// A datedVersion was asked for at one time, and has reached all servers by another.
type datedVersion struct {
	*Version
	asked, settled time.Time
}

// since also counts the time that the machine has slept, which the monotonic clock may not.
func since(then, now time.Time) time.Duration {
	return max(now.Sub(then), now.Round(0).Sub(then.Round(0)))
}

// A Holding is what one request relies on. The zero value holds nothing, and its request is not of protocol 6.
type Holding struct {
	Claim    lookup.Claim
	versions [2]*Version
	asked    time.Time
	drops    uint64
}

// Holds reports whether the request is of protocol 6.
func (h Holding) Holds() bool { return h.versions[0] != nil }

// Ask is called for each request. If download is not nil, the caller posts it to ProvidersPath in the background, and then calls Downloaded.
func (c *ProviderCopy) Ask(now time.Time, lookups int) (h Holding, download []byte) {
	c.mu.Lock()
	defer c.mu.Unlock()
	relied := c.newest
	if now.Before(relied.settled) {
		relied = c.before
	}
	download = c.count(now, lookups)
	if age := since(relied.asked, now); relied.Version != nil && age < minutesLife && lookups > 0 {
		h = Holding{versions: [2]*Version{c.newest.Version, c.before.Version}, asked: now, drops: c.drops.Load()}
		if age >= secondsLife {
			h.Claim |= lookup.MinutesOld
		}
		if !now.Before(c.renewAt) && (h.Claim == 0 || c.unserved >= lateRenewalAfter) {
			h.Claim, c.renewAt = h.Claim|lookup.WantsRenewal, now.Add(renewAfter/2)
		}
	}
	return h, download
}

// count needs mu.
func (c *ProviderCopy) count(now time.Time, lookups int) (download []byte) {
	if c.downloadAt == 0 || since(c.lastUsed, now) >= minutesLife {
		c.unserved, c.downloadAt = 0, firstDownload+rand.N(firstDownload)
	}
	if c.lastUsed = now; c.downloading || c.newest.Version != nil && since(c.newest.asked, now) < secondsLife {
		return nil
	}
	if c.unserved += lookups; c.unserved < c.downloadAt {
		return nil
	}
	c.downloading, c.downloadAt = true, c.unserved+min(c.unserved, maxDownloadGap)
	return ProvidersRequest(min(savedEach<<(bits.Len(uint(c.unserved))-1), MaxProvidersSize))
}

// ProvidersRequest returns one for ProvidersPath.
func ProvidersRequest(room int) []byte { return codec.AppendCount([]byte{version}, room) }

// Downloaded takes the body of a 200 to a request that was sent at some time, or nil after a failure.
func (c *ProviderCopy) Downloaded(body []byte, asked, now time.Time) error {
	v, err := c.after(nil, body)
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.downloading = false; err == nil {
		c.add(v, asked, now)
	}
	return err
}

// add needs mu. It keeps the version that requests rely on until the new one has settled.
func (c *ProviderCopy) add(v *Version, asked, now time.Time) {
	if !asked.After(c.newest.asked) {
		return
	}
	if !now.Before(c.newest.settled) {
		c.before = c.newest
	}
	c.newest, c.renewAt, c.downloadAt = datedVersion{v, asked, now.Add(SettleTime)}, now.Add(renewAfter+rand.N(renewAfter)), 0
}

// after returns the version that an update of the providers leads to from old, which may be nil.
func (c *ProviderCopy) after(old *Version, body []byte) (*Version, error) {
	u, err := parseUpdate(body)
	if err != nil {
		return nil, err
	} else if u.status != updated || u.end != 0 {
		return nil, codec.ErrMalformed
	}
	build := func() *Version { return old.after(&u, old.Size()+len(body)+recordOverhead*len(u.providers)) }
	var v *Version
	if c.Intern != nil {
		v = c.Intern(u.mark, build)
	} else {
		v = build()
	}
	if v.size > 2*MaxProvidersSize {
		return nil, errors.New("the providers' records have outgrown the copy")
	}
	return v, nil
}

// Read takes the body of an OK reply to a request of protocol 6, and returns its bucket with the version that completes it. That
// may be nil. After ErrOutOfStep the copy is empty, and the lookup should be sent again. That depends on nothing in the bucket.
//
// An index can give an app a version of its own, and test for it with a span. So that it cannot search among many, a span has
// no effect unless a mismatch ends the copy, and that also ends it for the lookups under way.
func (c *ProviderCopy) Read(h Holding, body []byte, now time.Time) (lookup.Bucket, *Version, error) {
	p, bucket, err := lookup.CutPreamble(body)
	if err != nil {
		return nil, nil, err
	} else if !p.Named {
		return bucket, nil, nil
	}
	i := slices.IndexFunc(h.versions[:], func(v *Version) bool { return v != nil && p.Span.Contains(v.held.Mark) })
	if i < 0 || h.drops != c.drops.Load() {
		c.Drop()
		return nil, nil, ErrOutOfStep
	}
	if len(p.Renewal) > 0 && h.Claim&lookup.WantsRenewal != 0 {
		if v, err := c.after(h.versions[i], p.Renewal); err == nil { // else the copy just grows old
			c.mu.Lock()
			defer c.mu.Unlock()
			if h.drops == c.drops.Load() {
				c.add(v, h.asked, now)
			}
		}
	}
	return bucket, h.versions[i], nil
}

// Drop empties the copy.
func (c *ProviderCopy) Drop() {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.newest, c.before = datedVersion{}, datedVersion{}
	c.drops.Add(1)
}
