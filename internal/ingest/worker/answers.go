package worker

import (
	"context"
	"fmt"
	"net/http"
	"strings"
	"sync"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/internal/web"
)

const (
	// largestReply is about the most that the catalog says of one provider.
	largestReply = 4 << 20
	// Describing more than largeAnswer bytes takes several times as much memory, so those answers are made one at a time.
	largeAnswer = 128 << 10
	// A large answer waits up to writeWait for the listener to have room, and looks again each writePause.
	writeWait, writePause = 5 * time.Second, 5 * time.Millisecond
	// makeWait bounds the making of an answer, which no one client's hang-up ends.
	makeWait = 2 * time.Minute
)

// answers bounds the memory of those whose size follows the index's data. Requests for the same one share it,
// if they come before it is begun. So none is older than its request, and a flood of them has one query at the catalog.
type answers struct {
	// most is the bytes of one list, which is what the listener has for large answers.
	most int
	// An answer has a place among the lists or the singles until all its requests have passed it to the listener, which counts it from then on.
	// A single also has largeSingles, once it has turned out large. One large answer at a time is writing.
	lists, singles, largeSingles, writing *semaphore.Weighted

	mu sync.Mutex
	// newest has the last answer of each name, until that is made.
	newest map[string]*sharedAnswer
}

// newAnswers takes a share of the worker's memory. Lists may take about four such, and singles two.
func newAnswers(share int) *answers {
	return &answers{
		most: min(share*3/2, web.MaxHeld*3/4), newest: map[string]*sharedAnswer{},
		lists: semaphore.NewWeighted(1), singles: semaphore.NewWeighted(int64(share / largestReply)),
		largeSingles: semaphore.NewWeighted(1), writing: semaphore.NewWeighted(1),
	}
}

type sharedAnswer struct {
	name string
	// begun needs answers.mu.
	begun bool
	// users counts the requests that have yet to pass it on.
	users sync.WaitGroup
	// The fields below are set once made is closed. body is nil for no content.
	made chan struct{}
	body []byte
	err  error
}

// list shares the answers of an endpoint that lists the whole index.
func (a *answers) list(e endpoint) endpoint { return a.share(a.lists, nil, e) }

// single shares those of one that asks after one provider.
func (a *answers) single(e endpoint) endpoint { return a.share(a.singles, a.largeSingles, e) }

// answerName holds all that an answer may depend on, however the request spells it.
func answerName(r *http.Request) string {
	id, from := r.PathValue("id"), ""
	if peer, err := outside.Peer(id); err == nil {
		id = peer.String()
	}
	if strings.HasSuffix(r.Pattern, "/contexts") {
		from = r.URL.Query().Get("from")
	}
	return fmt.Sprintf("%q%q%q", r.Pattern, id, from)
}

func (a *answers) share(places, large *semaphore.Weighted, e endpoint) endpoint {
	return func(r *http.Request) (any, error) {
		name := answerName(r)
		a.mu.Lock()
		s := a.newest[name]
		if earlier := s; s == nil || s.begun {
			s = &sharedAnswer{name: name, made: make(chan struct{})}
			a.newest[name] = s
			go a.make(s, earlier, places, &tally{most: a.most, large: large}, e, r)
		}
		s.users.Add(1)
		a.mu.Unlock()
		<-s.made // also if the client has gone, so that its place in the gate bounds the answers that wait
		if s.err != nil || s.body == nil {
			s.users.Done()
			return nil, s.err
		}
		return a.awaitRoom(r, s)
	}
}

// make waits for an earlier answer of the same name, which may be nil.
func (a *answers) make(s, earlier *sharedAnswer, places *semaphore.Weighted, t *tally, e endpoint, r *http.Request) {
	if earlier != nil {
		<-earlier.made
	}
	ctx, cancel := context.WithTimeout(context.WithValue(context.WithoutCancel(r.Context()), tallyKey{}, t), makeWait)
	defer cancel()
	s.err = places.Acquire(ctx, 1)
	a.mu.Lock()
	s.begun = true
	a.mu.Unlock()
	if s.err == nil {
		defer places.Release(1)
		defer t.release()
		s.body, s.err = encodeAnswer(e, r.WithContext(ctx), a.most)
	}
	a.mu.Lock()
	if close(s.made); a.newest[s.name] == s {
		delete(a.newest, s.name)
	}
	a.mu.Unlock()
	s.users.Wait()
}

// An encodedAnswer is JSON that an endpoint has ready. It must call written.
type encodedAnswer struct {
	body    []byte
	written func()
}

// awaitRoom returns an answer once the listener can take it.
func (a *answers) awaitRoom(r *http.Request, s *sharedAnswer) (any, error) {
	if len(s.body) <= largeAnswer {
		return encodedAnswer{s.body, s.users.Done}, nil
	}
	ctx, cancel := context.WithTimeout(r.Context(), writeWait)
	defer cancel()
	for ; a.writing.Acquire(ctx, 1) == nil; time.Sleep(writePause) {
		if web.HasMemoryFor(r) {
			return encodedAnswer{s.body, func() { a.writing.Release(1); s.users.Done() }}, nil
		}
		a.writing.Release(1)
	}
	s.users.Done()
	return nil, fail(http.StatusServiceUnavailable, "this worker has no memory for more large answers, until clients have read those that it has sent")
}
