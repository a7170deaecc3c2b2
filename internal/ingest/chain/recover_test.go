package chain

import (
	"fmt"
	"io"
	"slices"
	"strconv"
	"strings"
	"testing"

	"github.com/cockroachdb/pebble/v2/vfs"
	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// halfApplied returns a publisher whose follower has spooled n advertisements and applied the first stop.
func halfApplied(t testingT, n, stop int) (p *source, ads []cid.Cid) {
	p = newWorld(t).publisher("p")
	for i := range n {
		ads = append(ads, p.add(strconv.Itoa(i), "m", i))
	}
	p.stopAt(ads[stop])
	return p, ads
}

func (s *source) stopAt(ad cid.Cid) {
	s.failing[s.ads[ad].Entries] = fetch.ErrUnreachable
	_ = s.try()
	clear(s.failing)
}

// spoolName returns that of the present follower's only file.
func (s *source) spoolName() string {
	names, _ := s.fs.List("")
	names = slices.DeleteFunc(names, func(name string) bool { return !strings.HasPrefix(name, fmt.Sprintf("%016x-", s.follower.Session)) })
	if len(names) != 1 {
		s.t.Fatalf("the follower has the files %q", names)
	}
	return names[0]
}

func (s *source) spooled() []byte {
	file, err := s.fs.Open(s.spoolName())
	if err != nil {
		s.t.Fatal(err)
	}
	defer file.Close()
	data, _ := io.ReadAll(file)
	return data
}

func writeFile(fs vfs.FS, name string, data []byte) vfs.File {
	file, _ := fs.Create(name, vfs.WriteCategoryUnspecified) // in memory, neither can fail
	_, _ = file.Write(slices.Clone(data))
	return file
}

func TestRestartedFollowerGoesOnFromItsSpool(t *testing.T) {
	t.Parallel()
	const n, stop = 1200, 300
	damage := func(edit func([]byte) []byte) func(*source, []cid.Cid) {
		return func(p *source, _ []cid.Cid) { writeFile(p.fs, p.spoolName(), edit(p.spooled())) }
	}
	for name, test := range map[string]struct {
		meanwhile func(*source, []cid.Cid)
		// walks is how often an advertisement that was not yet applied is fetched in all.
		walks int
	}{
		"nothing":              {func(*source, []cid.Cid) {}, 1},
		"a longer chain":       {func(p *source, _ []cid.Cid) { p.add("more", "m", n) }, 1},
		"an earlier successor": {func(p *source, ads []cid.Cid) { p.restart(); p.stopAt(ads[2*stop]) }, 1},
		"an order":             {func(p *source, _ []cid.Cid) { p.order(operator.Command{Verb: operator.Reset, Peer: p.id}) }, 2},
		"a flipped bit":        {damage(func(b []byte) []byte { b[100] ^= 1; return b }), 2},
		"a torn end":           {damage(func(b []byte) []byte { return b[:len(b)-1] }), 2},
		"another worker": {func(p *source, ads []cid.Cid) {
			p.restart()
			p.follower.FS = vfs.NewMem()
			p.stopAt(ads[2*stop])
		}, 3},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			p, ads := halfApplied(t, n, stop)
			test.meanwhile(p, ads)
			p.restart()
			p.sync()
			p.wantState(wire.Acknowledged, append(ads, p.head)...)
			for i := range n {
				p.wantFound(i, fmt.Sprint(i, "=m@"))
			}
			if got := p.fetched[ads[n-2]]; got != test.walks {
				t.Fatalf("the chain was walked %d times, want %d", got, test.walks)
			}
		})
	}
}

func TestSpoolOfAnAbandonedBranchIsNotInherited(t *testing.T) {
	t.Parallel()
	p, ads := halfApplied(t, 1000, 300)
	name, abandoned := p.spoolName(), p.spooled()
	p.head = ads[299]
	var fork []cid.Cid
	for i := range 1000 {
		fork = append(fork, p.add(fmt.Sprint("fork", i), "m", 1000+i))
	}
	p.stopAt(fork[0])
	// A power cut brings the deleted spool back, and then only the newer head can be fetched.
	p.fs = vfs.NewMem()
	writeFile(p.fs, name, abandoned)
	p.restart()
	p.failing[p.head] = fetch.ErrUnreachable
	_ = p.try()
	p.wantFound(300)
	clear(p.failing)
	p.sync()
	p.wantState(wire.Acknowledged, fork...)
	p.wantFound(300)
}
