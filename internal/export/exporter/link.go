package exporter

import (
	"context"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/replica/repair"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/platform/loop"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

const (
	// catalogTimeout is the wait for a small reply, and bulkTimeout the silence allowed for a feed or a page.
	catalogTimeout = time.Second
	bulkTimeout    = 5 * time.Second
	// watchPeriod is how often a call looks at its connection.
	watchPeriod = 100 * time.Millisecond
	// A node that has not answered is passed over for sourceBackoff, while its group has others.
	sourceBackoff = 30 * time.Second
	declinePause  = 100 * time.Millisecond
	// pageTries is how often each node of a group is asked for one page.
	pageTries = 10
)

var (
	errSilent  = errors.New("no reply came in time")
	errTrimmed = errors.New("the catalog's log no longer reaches back to the last exported change")
)

// A link makes calls of the messages that nodes exchange with the catalog and each other. It is safe for concurrent use.
type link struct {
	network loop.Env

	mu      sync.Mutex
	members []loop.Addr
	waiting map[*waiter]bool
	shards  *index.Map
	// feeder picks the member to fetch the log from.
	feeder int
	// silentAt is when each source last left a request unanswered.
	silentAt map[repair.Source]time.Time
	// answered has, for each process, when the newest request for bulk data that it has answered was sent.
	answered map[loop.Addr]time.Duration
}

type waiter struct {
	role    auth.Role
	matches func(replication.Message) bool
	reply   chan replication.Message
}

func newLink(network loop.Env, members []loop.Addr) *link {
	return &link{
		network: network, members: members, waiting: map[*waiter]bool{}, feeder: rand.IntN(len(members)),
		silentAt: map[repair.Source]time.Time{}, answered: map[loop.Addr]time.Duration{},
	}
}

func (l *link) receive(m loop.Message) {
	decoded, err := replication.Decode(m.Payload)
	if err != nil {
		return
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if m.Role == auth.Catalog {
		if notice, is := decoded.(replication.Notice); is && len(notice.Members) > 0 {
			l.members = notice.Members
		} else if to, is := decoded.(replication.Redirect); is && to.Leader != "" && !slices.Contains(l.members, to.Leader) {
			l.members = append(slices.Clone(l.members), to.Leader)
		}
	}
	for w := range l.waiting {
		if w.role == m.Role && w.matches(decoded) {
			w.reply <- decoded
			delete(l.waiting, w)
		}
	}
}

// call sends something, and returns the first message that matches. bulkFrom is who is asked for a feed or a page, or "".
func (l *link) call(ctx context.Context, timeout time.Duration, bulkFrom loop.Addr, role auth.Role, send func(), matches func(replication.Message) bool) (replication.Message, error) {
	w := &waiter{role, matches, make(chan replication.Message, 1)}
	l.mu.Lock()
	l.waiting[w] = true
	l.mu.Unlock()
	defer func() {
		l.mu.Lock()
		defer l.mu.Unlock()
		delete(l.waiting, w)
	}()
	wait := loop.Wait{With: bulkFrom, Lane: loop.Bulk, Began: l.network.Now()}
	send()
	for wait.Silence(l.network, l.noteAnswered(bulkFrom, 0)) < timeout {
		select {
		case m := <-w.reply:
			l.noteAnswered(bulkFrom, wait.Began)
			return m, nil
		case <-time.After(watchPeriod):
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}
	return nil, errSilent
}

// noteAnswered takes when an answered request was sent, and returns the latest such time.
func (l *link) noteAnswered(by loop.Addr, sentAt time.Duration) time.Duration {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.answered[by] = max(l.answered[by], sentAt)
	return l.answered[by]
}

func (l *link) catalog() []loop.Addr {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.members
}

// askCatalog asks every member. An exporter sends so little that it need not know the leader.
func askCatalog[Reply replication.Message](ctx context.Context, l *link, request replication.Message, matches func(Reply) bool) (Reply, error) {
	m, err := l.call(ctx, catalogTimeout, "", auth.Catalog, func() {
		for _, member := range l.catalog() {
			replication.Send(l.network, member, loop.Control, request)
		}
	}, func(m replication.Message) bool {
		reply, is := m.(Reply)
		return is && matches(reply)
	})
	if err != nil {
		err = fmt.Errorf("ask the catalog: %w", err)
	}
	reply, _ := m.(Reply)
	return reply, err
}

// visible returns a position that was the visible one at some instant during the call.
func (l *link) visible(ctx context.Context) (replication.ReadIndexReply, error) {
	id := rand.Uint64() | 1
	return askCatalog(ctx, l, replication.ReadIndexRequest{ID: id}, func(m replication.ReadIndexReply) bool { return m.ID == id })
}

// survey learns a member's shard map. It takes an older one too, since the cluster may have been rolled back.
func (l *link) survey(ctx context.Context, cluster replication.ClusterID) (*index.Map, error) {
	reach, err := askCatalog(ctx, l, replication.Fetch{Cluster: cluster, Survey: true}, func(m replication.Reach) bool { return m.Cluster == cluster })
	l.mu.Lock()
	defer l.mu.Unlock()
	if err == nil {
		l.shards = reach.Map
	}
	return l.shards, err
}

// reaches reports whether a member says that its log passes through a mark, and still has the changes after it.
func (l *link) reaches(ctx context.Context, cluster replication.ClusterID, after replication.Mark) (bool, error) {
	reach, err := askCatalog(ctx, l, replication.Fetch{Cluster: cluster, After: after, Survey: true}, func(m replication.Reach) bool {
		return m.Cluster == cluster && m.After == after.Position
	})
	return reach.Feeds, err
}

// fetch returns the next changes of all slots. It returns errTrimmed only if no member has them, and most have said so.
func (l *link) fetch(ctx context.Context, request replication.Fetch) (replication.Feed, error) {
	members, trimmed := l.catalog(), 0
	for range members {
		l.mu.Lock()
		member := members[l.feeder%len(members)]
		l.mu.Unlock()
		m, _ := l.call(ctx, bulkTimeout, member, auth.Catalog, func() { replication.Send(l.network, member, loop.Bulk, request) }, func(m replication.Message) bool {
			feed, isFeed := m.(replication.Feed)
			return isFeed && feed.Cluster == request.Cluster && feed.After == request.After.Position ||
				m == replication.Message(replication.Trimmed{Cluster: request.Cluster, After: request.After.Position})
		})
		if feed, isFeed := m.(replication.Feed); isFeed {
			return feed, nil
		} else if m != nil {
			trimmed++
		}
		l.mu.Lock()
		l.feeder++
		l.mu.Unlock()
	}
	if 2*trimmed > len(members) {
		return replication.Feed{}, errTrimmed
	}
	return replication.Feed{}, fmt.Errorf("fetch the log: %w", errSilent)
}

// records returns a page of records from any node.
func (l *link) records(ctx context.Context, request replication.RecordsRequest) (replication.RecordsPage, error) {
	return askNodes(ctx, l, request.Cluster, repair.Peers{Network: l.network}.Records, func(s repair.Source, id uint64) {
		request.ID = id
		s.AskRecords(request)
	}, func(page replication.RecordsPage) uint64 { return page.ID })
}

// entries returns a page of entries from a node that has their first slot.
func (l *link) entries(ctx context.Context, request replication.EntriesRequest) (replication.EntriesPage, error) {
	span := index.Span{First: request.From.Key.Slot(), Last: request.Last}
	sources := func(m *index.Map) []repair.Source { return repair.Peers{Network: l.network}.Entries(span, m, m) }
	return askNodes(ctx, l, request.Cluster, sources, func(s repair.Source, id uint64) {
		request.ID = id
		s.AskEntries(request)
	}, func(page replication.EntriesPage) uint64 { return page.ID })
}

// askNodes tries the sources of a page in random order, and between turns looks for a newer shard map.
func askNodes[Page replication.Message](
	ctx context.Context, l *link, cluster replication.ClusterID, sources func(*index.Map) []repair.Source, ask func(repair.Source, uint64), idOf func(Page) uint64,
) (none Page, _ error) {
	for try := 0; try < pageTries && ctx.Err() == nil; try++ {
		l.mu.Lock()
		shards := l.shards
		l.mu.Unlock()
		if try > 0 {
			pause(ctx, declinePause)
		}
		if try > 1 || shards == nil {
			var err error
			if shards, err = l.survey(ctx, cluster); err != nil {
				return none, err
			}
		}
		for _, source := range l.likeliest(sources(shards)) {
			id := rand.Uint64()
			m, err := l.call(ctx, bulkTimeout, repair.AddrOf(source), auth.Node, func() { ask(source, id) }, func(m replication.Message) bool {
				page, isPage := m.(Page)
				return isPage && idOf(page) == id || m == replication.Message(replication.Decline{ID: id})
			})
			if page, isPage := m.(Page); isPage {
				return page, nil
			} else if errors.Is(err, errSilent) {
				l.mu.Lock()
				l.silentAt[source] = time.Now()
				l.mu.Unlock()
			}
		}
	}
	return none, errors.New("no node gives a page of the index: a group may be down")
}

// likeliest returns a few of some sources at random. It leaves out those that were silent lately, unless all were.
func (l *link) likeliest(sources []repair.Source) []repair.Source {
	const few = 6
	rand.Shuffle(len(sources), func(i, j int) { sources[i], sources[j] = sources[j], sources[i] })
	l.mu.Lock()
	defer l.mu.Unlock()
	heard := slices.DeleteFunc(slices.Clone(sources), func(s repair.Source) bool { return time.Since(l.silentAt[s]) < sourceBackoff })
	if len(heard) == 0 {
		return sources[:min(len(sources), 1)]
	}
	return heard[:min(len(heard), few)]
}

// pause waits for some time, and reports whether ctx is still alive.
func pause(ctx context.Context, d time.Duration) bool {
	select {
	case <-ctx.Done():
	case <-time.After(d):
	}
	return ctx.Err() == nil
}
