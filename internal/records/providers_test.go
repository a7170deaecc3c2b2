package records_test

import (
	"bytes"
	"encoding/json"
	"errors"
	"os"
	"testing"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/records"
)

// A server gives replies of protocol 6 by the terms of its last advance.
type server struct {
	records.Horizon
	terms [2]records.Terms
}

func (s *server) advance(o *origin, now time.Time) {
	own := o.node.Records()
	defer own.Release()
	s.terms[0], s.terms[1] = s.Advance(own, now)
}

func (s *server) reply(claim lookup.Claim) (*records.Terms, []byte) {
	terms := &s.terms[claim/lookup.MinutesOld]
	if claim&lookup.WantsRenewal != 0 {
		return terms, terms.Renewing
	}
	return terms, terms.Preamble
}

func (o *origin) download(c *records.ProviderCopy, request []byte, now time.Time) {
	own := o.node.Records()
	defer own.Release()
	body, err := records.RespondWithProviders(nil, own, request)
	must(o, errors.Join(err, c.Downloaded(body, now, now)))
}

// checkNamed fails unless v has the present record of each provider that a node would name, and returns their number.
func (o *origin) checkNamed(v *records.Version, held *lookup.Held) (named int) {
	own := o.node.Records()
	defer own.Release()
	for n, want := range o.providers {
		if n <= held.Providers && own.ProviderChanged(n) <= held.Mark.Position {
			e := []lookup.Entry{{Context: []byte("whole"), ProviderNumber: n}}
			if err := v.Resolve(e); err != nil || !bytes.Equal(e[0].Provider, want) {
				o.Fatalf("provider %d is %q, want %q (%v)", n, e[0].Provider, want, err)
			}
			named++
		}
	}
	return named
}

// Readers of every pace ask servers that lag, and that restart, while providers change, come and go.
func TestProvidersThatAreNamedAreHeldAndNoLookupIsRepeated(t *testing.T) {
	o, now := newOrigin(t, 20), time.Unix(1, 0)
	o.grow(1, 1)
	var servers [3]server
	var readers [6]records.ProviderCopy
	var claims [4]int
	named, downloads := 0, 0
	for tick := range 3000 {
		if now = now.Add(time.Second / 2); tick%7 == 0 {
			o.churn()
		}
		for i := range servers {
			if tick%(i+1) == 0 {
				servers[i].advance(o, now)
			}
		}
		if tick%900 == 899 {
			servers[0] = server{}
			servers[0].advance(o, now)
		}
		for i := range readers {
			for range o.random.IntN(8) * (1 - min(o.random.IntN(1<<(2*i)), 1)) {
				h, download := readers[i].Ask(now, 1)
				if download != nil {
					downloads++
					o.download(&readers[i], download, now)
				}
				if h.Holds() {
					terms, reply := servers[o.random.IntN(len(servers))].reply(h.Claim)
					_, v, err := readers[i].Read(h, reply, now)
					must(t, err)
					named += o.checkNamed(v, &terms.Held)
					claims[h.Claim]++
				}
			}
		}
	}
	if min(claims[0], claims[1], claims[2], claims[3]) == 0 || named < 100_000 || downloads > 30 {
		t.Errorf("the claims were %v, with %d providers named and %d downloads", claims, named, downloads)
	}
}

func TestACopyFromALogThatWasRolledBackIsDropped(t *testing.T) {
	live, lost, now := newOrigin(t, 2), newOrigin(t, 2), time.Unix(1, 0)
	var s server
	s.advance(live, now)
	lost.publish(index.Change{Providers: []index.Provider{{Number: 2, Sealed: []byte("never published")}}})
	var c records.ProviderCopy
	now = now.Add(time.Minute)
	lost.download(&c, records.ProvidersRequest(1<<20), now)
	now = now.Add(records.SettleTime)
	s.advance(live, now)
	h, _ := c.Ask(now, 1)
	_, reply := s.reply(h.Claim)
	_, _, err := c.Read(h, reply, now)
	if again, _ := c.Ask(now, 1); !errors.Is(err, records.ErrOutOfStep) || again.Holds() {
		t.Errorf("the reply gave %v, and the copy is kept: %t", err, again.Holds())
	}
}

func TestProvidersThatDoNotFitAreAskedForLessAndLessOften(t *testing.T) {
	o := newOrigin(t, 1)
	o.publish(index.Change{Providers: []index.Provider{{Number: 1, Sealed: make([]byte, records.MaxProvidersSize)}}})
	own := o.node.Records()
	defer own.Release()
	var c records.ProviderCopy
	asked := 0
	for range 20_000 {
		if _, download := c.Ask(time.Unix(1, 0), 1); download != nil {
			asked++
			if body, err := records.RespondWithProviders(nil, own, download); !errors.Is(err, records.ErrNoRoom) || c.Downloaded(body, time.Unix(1, 0), time.Unix(1, 0)) == nil {
				t.Fatalf("%d bytes, %v", len(body), err)
			}
		}
	}
	if asked < 10 || asked > 12 {
		t.Errorf("it asked %d times", asked)
	}
}

// The TypeScript client is tested with the same cases.
func TestClaimsGoByAgeAlone(t *testing.T) {
	var cases []struct {
		About   string
		Lookups [][2]int // the second after the download, and the claim or -1
	}
	text, err := os.ReadFile("../../client/testdata/claims.json")
	must(t, errors.Join(err, json.Unmarshal(text, &cases)))
	o, start := newOrigin(t, 1), time.Unix(1, 0)
	for _, test := range cases {
		var c records.ProviderCopy
		o.download(&c, records.ProvidersRequest(1<<20), start)
		for _, l := range test.Lookups {
			if h, _ := c.Ask(start.Add(time.Duration(l[0])*time.Second), 1); h.Holds() != (l[1] >= 0) || h.Holds() && int(h.Claim) != l[1] {
				t.Errorf("%s: at %d s, it holds the records: %t, and claims %d", test.About, l[0], h.Holds(), h.Claim)
			}
		}
	}
}

// An index could otherwise give each app a version of its own, and find out by a few tests which of them it is talking to.
func TestAReplyCannotTestForAVersionAndLeaveTheCopy(t *testing.T) {
	o, start := newOrigin(t, 2), time.Unix(1, 0)
	var s server
	s.advance(o, start)
	s.advance(o, start.Add(time.Minute))
	matching, _, err := lookup.CutPreamble(s.terms[0].Renewing)
	must(t, err)
	unnamed, other := matching, matching
	unnamed.Named, other.Span = false, lookup.Span{}

	var c records.ProviderCopy
	o.download(&c, records.ProvidersRequest(1<<20), start)
	now := start.Add(10 * time.Second)
	first, _ := c.Ask(now, 1)
	_, _, err = c.Read(first, unnamed.Append(nil), now)
	must(t, err)
	now = now.Add(5 * time.Second)
	second, _ := c.Ask(now, 1)
	if second.Claim&lookup.MinutesOld == 0 {
		t.Error("a reply that names nothing has renewed the copy")
	}
	_, _, failed := c.Read(second, other.Append(nil), now)
	if _, _, after := c.Read(first, matching.Append(nil), now); !errors.Is(failed, records.ErrOutOfStep) || !errors.Is(after, records.ErrOutOfStep) {
		t.Errorf("a test that fails gives %v, and a later one of a lookup that was under way %v", failed, after)
	}
}
