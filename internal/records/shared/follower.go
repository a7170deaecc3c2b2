package shared

import (
	"context"
	"errors"
	"sync"
	"sync/atomic"
	"time"

	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

const (
	// awayAfter is how long a follower may lack a statement before it counts as having just started.
	awayAfter = time.Minute
	// askAgainAfter is the pause after a relay has shown that it has no copy for this reader.
	askAgainAfter = time.Minute
	// renewAfter is the age at which a statement is asked for by itself, while a response with steps is slow.
	renewAfter = notice / 3
	// waitStep is how often a lookup that waits for a statement looks again.
	waitStep = 10 * time.Millisecond
)

var (
	// ErrNotOffered is for a Follower's post to return if the relay keeps no copy, or may have passed the request on.
	ErrNotOffered = errors.New("the relay keeps no copy of the records")
	// ErrNotVouched means that the index did not sign the relay's copy. It must change no request.
	ErrNotVouched = errors.New("the relay's copy of the records is not signed by the index that answered")
)

// A Follower is a reader's copy of one relay's records.
//
// The index sees whether each lookup relies on the copy, and can delay what crosses one reader's link by giving it large
// answers. So a follower that has once joined does just what the relay says, whatever its own copy lacks. If it does not know
// what that is, its lookups wait. It leaves only for what the index cannot bring about, or after a minute without a statement.
type Follower struct {
	// room is the bytes that the reader's followers have yet to share out.
	room *atomic.Int64
	post records.Fetch

	// mu keeps changes of view in order.
	mu   sync.Mutex
	view atomic.Pointer[view]
}

// A view is what a follower knows. It is replaced, and never changed.
type view struct {
	statement
	// The relay made the statement between these two times.
	asked, arrived time.Time
	// copy is nil unless the follower has taken room for the statement's limit.
	copy   *records.Copy
	joined bool
	// completed is closed when an update next leaves the copy complete.
	completed chan struct{}
}

// age also counts the time that the machine has slept, which the monotonic clock may not.
func (v *view) age(now time.Time) time.Duration {
	return max(now.Sub(v.asked), now.Round(0).Sub(v.asked.Round(0)))
}

// NewFollower returns one that posts to its relay, and takes what it needs of room.
func NewFollower(room *atomic.Int64, post records.Fetch) *Follower {
	f := &Follower{room: room, post: post}
	f.view.Store(&view{completed: make(chan struct{})})
	return f
}

// Use reports whether a lookup that leaves now relies on the copy. If that is not known, none may leave. f may be nil.
func (f *Follower) Use() (use, known bool) {
	if f == nil {
		return false, true
	}
	v, now := f.view.Load(), time.Now()
	switch age := v.age(now); {
	case !v.joined || age >= awayAfter:
		return false, true
	case age >= notice:
		return false, false
	case v.switchIn == 0 || age < v.switchIn:
		return v.use, true
	}
	return !v.use, now.Sub(v.arrived) >= v.switchIn
}

// AwaitUse is Use, once that is known or ctx has ended.
func (f *Follower) AwaitUse(ctx context.Context) (use, known bool) {
	for use, known = f.Use(); !known && ctx.Err() == nil; use, known = f.Use() {
		sleep(ctx, waitStep)
	}
	return use, known
}

// Recent returns the versions that the copy keeps now. f may be nil.
func (f *Follower) Recent() records.Recent {
	if f != nil {
		if c := f.view.Load().copy; c != nil {
			return c.Recent()
		}
	}
	return nil
}

// Within returns a complete version that lies in an answer's span, and that the answer vouches for. It looks among
// the present ones and those that the lookup began with, and waits while the copy has yet to come so far.
func (f *Follower) Within(ctx context.Context, span lookup.Span, signer string, earlier records.Recent) (*records.Version, error) {
	for f != nil && ctx.Err() == nil {
		completed := f.view.Load().completed // first, so that no version is missed
		recent := f.Recent()
		v, err := recent.Within(span, earlier)
		switch {
		case err == nil && v.Signer() != signer:
			return nil, ErrNotVouched
		case err == nil && v.Complete():
			return v, nil
		case len(recent) > 0 && recent[0].Complete() && recent[0].Held().Mark.Position >= span.First:
			return nil, records.ErrOutOfStep
		}
		select { // A busy gateway may have tens of thousands here. If they polled, they would slow the download that they await.
		case <-completed:
		case <-ctx.Done():
		}
	}
	return nil, records.ErrOutOfStep
}

// Follow keeps the copy up to date until ctx ends.
func (f *Follower) Follow(ctx context.Context) {
	var renewing sync.WaitGroup
	defer renewing.Wait()
	renewing.Go(func() { f.renew(ctx) })
	for ctx.Err() == nil {
		switch more, err := f.catchUp(ctx); {
		case errors.Is(err, ErrNotOffered):
			sleep(ctx, askAgainAfter)
		case !more:
			sleep(ctx, pollEvery)
		}
	}
}

// renew keeps the statement fresh while catchUp waits for a long response.
func (f *Follower) renew(ctx context.Context) {
	for ; ctx.Err() == nil; sleep(ctx, renewAfter/4) {
		if v := f.view.Load(); v.joined && v.age(time.Now()) >= renewAfter {
			try, cancel := context.WithTimeout(ctx, notice)
			_, _ = f.ask(try, request{}) // it is repeated until it succeeds
			cancel()
		}
	}
}

// catchUp makes one request, and reports whether the next should follow at once.
func (f *Follower) catchUp(ctx context.Context) (more bool, err error) {
	var q request
	c := f.view.Load().copy
	if c != nil {
		q.held = new(c.Current().Held())
	}
	p, err := f.ask(ctx, q)
	if now := f.view.Load().copy; err != nil || now != c {
		return err == nil, err
	} else if c == nil {
		return false, ErrNotOffered
	}
	for i := 0; i < len(p.steps) && err == nil; i++ {
		var step *records.Step
		if step, err = records.ReadStep(p.steps[i]); err == nil {
			err = c.Take(step)
		}
	}
	if p.lost || err != nil {
		c.Reset()
		return false, err
	}
	if c.Current().Complete() {
		var completed chan struct{}
		f.change(func(v *view) {
			// A link that takes long over every statement would leave lookups waiting most of the time.
			v.joined = v.joined || v.copy == c && !p.more && v.age(time.Now()) < renewAfter
			completed, v.completed = v.completed, make(chan struct{})
		})
		close(completed)
	}
	return p.more && len(p.steps) > 0, nil
}

// ask posts a request, and notes the response's statement.
func (f *Follower) ask(ctx context.Context, q request) (p Response, _ error) {
	asked := time.Now()
	body, err := f.post(ctx, q.append(nil))
	if err == nil {
		p, err = parseResponse(body)
	}
	if err != nil && !errors.Is(err, ErrNotOffered) {
		return p, err
	}
	f.change(func(v *view) {
		if asked.Before(v.asked) {
			return
		}
		now := time.Now()
		if p.run != v.run || p.limit != v.limit || v.copy == nil {
			v.copy, v.joined = f.replace(v, p.limit), false
		}
		v.joined = v.joined && v.age(now) < awayAfter
		v.statement, v.asked, v.arrived = p.statement, asked, now
	})
	return p, err
}

// replace gives back the room of a view's copy, and returns an empty one of another limit, or nil if there is no room for that.
func (f *Follower) replace(old *view, limit int) *records.Copy {
	if old.copy != nil {
		f.room.Add(int64(old.limit))
	}
	for left := f.room.Load(); limit > 0 && left >= int64(limit); left = f.room.Load() {
		if f.room.CompareAndSwap(left, left-int64(limit)) {
			return records.NewRelayedCopy(limit)
		}
	}
	return nil
}

func (f *Follower) change(edit func(*view)) {
	f.mu.Lock()
	defer f.mu.Unlock()
	v := *f.view.Load()
	edit(&v)
	f.view.Store(&v)
}
