package access

import (
	"errors"
	"math"
	"strings"
	"testing"
	"testing/synctest"
	"time"

	"github.com/hushdex/hushdex/internal/access/bearer"
	"github.com/hushdex/hushdex/internal/admission"
	"github.com/hushdex/hushdex/internal/catalog/usage"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/replication"
)

func TestWhoIsLetIn(t *testing.T) {
	token, other := NewToken(), NewToken()
	for _, keysOnly := range []bool{false, true} {
		list, accounts := index.Readers{Keys: []index.ReaderKey{{Name: "r", Hash: Hash(token)}}, KeysOnly: keysOnly}, NewAccounts()
		accounts.Follow(list, time.Now())
		var keyless error
		if keysOnly {
			keyless = ErrNoKey
		}
		for header, want := range map[string]error{
			"Bearer " + token: nil, "bearer  " + token: nil, "Bearer " + other: ErrUnknownKey, "Bearer " + token + "A": ErrUnknownKey,
			"": keyless, "Bearer a-proxy's": keyless, "Basic " + token: keyless, token: keyless,
		} {
			if _, err := accounts.Identify(header); !errors.Is(err, want) {
				t.Errorf("with keys only %v, %q gives %v, want %v", keysOnly, header, err, want)
			}
		}
	}
}

func TestATokenIsNeitherQuotedNorSentInTheClear(t *testing.T) {
	token := NewToken()
	if got, err := bearer.Authorization(token+"\n", "https://find.example", "http://127.0.0.1:1"); got != "Bearer "+token || err != nil {
		t.Errorf("got %q, %v", got, err)
	}
	for bad, url := range map[string]string{token: "http://find.example", token + "\r\nX: y": "https://find.example", token[:30]: "https://find.example"} {
		if _, err := bearer.Authorization(bad, url); err == nil || strings.Contains(err.Error(), token[:20]) {
			t.Errorf("%q to %s: %v", bad, url, err)
		}
	}
}

func TestAnOlderMapIsRefusedOnlyAfterItsGrace(t *testing.T) {
	accounts, start := NewAccounts(), time.Now()
	accounts.Follow(index.Readers{NarrowedAt: 3}, time.Time{})
	accounts.Follow(index.Readers{NarrowedAt: 5}, start)
	accounts.Follow(index.Readers{NarrowedAt: 6}, start.Add(Grace/2))
	for after, oldest := range map[time.Duration]uint64{0: 3, Grace: 5, 2 * Grace: 6} {
		if now := start.Add(after); !accounts.Outdated(oldest-1, now) || accounts.Outdated(oldest, now) {
			t.Errorf("after %v, the oldest map that is taken is not %d", after, oldest)
		}
	}
	if accounts.Follow(index.Readers{}, start); accounts.Outdated(1, start) {
		t.Error("a restored cluster's first map is refused")
	}
}

// A grade is how a lookup is treated.
type grade int

const (
	ordinary grade = iota
	assured
	overCap
)

func admitOne(a *Account, network *admission.Reader, now time.Time) grade {
	a.Count(1)
	switch over, first := a.Admit(1, Size{}, network, now); {
	case over > 0:
		return overCap
	case first:
		return assured
	}
	return ordinary
}

// offer has each server asked at its rate for 20 s, with reports to a leader, and returns the lookups a second of each grade in the last 10,
// in all and at the last server.
func offer(t *testing.T, list index.Readers, token string, rates []float64) (graded, atLast [overCap + 1]float64) {
	synctest.Test(t, func(*testing.T) {
		began := time.Now()
		servers, reports, due := make([]*Accounts, len(rates)), make([]*replication.Use, len(rates)), make([]float64, len(rates))
		for i := range servers {
			servers[i], reports[i] = NewAccounts(), new(replication.Use)
			servers[i].Follow(list, began)
		}
		var leader usage.Total
		for tick := range 2000 {
			time.Sleep(10 * time.Millisecond)
			for i, s := range servers {
				account, _ := s.Identify("Bearer " + token)
				for due[i] += rates[i] / 100; due[i] >= 1; due[i]-- {
					if grade := admitOne(account, nil, time.Now()); tick >= 1000 {
						if graded[grade] += 0.1; i == len(servers)-1 {
							atLast[grade] += 0.1
						}
					}
				}
				if (tick+7*i)%50 == 0 {
					if report := s.Report(); report != nil {
						reports[i] = report
					}
					s.Hear(leader.Reply(time.Since(began), list, func() []*replication.Use { return reports }))
				}
			}
		}
	})
	return graded, atLast
}

func TestFloorsAndCapsHoldOverAllServers(t *testing.T) {
	token := NewToken()
	list := index.Readers{Keys: []index.ReaderKey{{Name: "r", Hash: Hash(token), Floor: 1000, Cap: 2000}}}
	for name, shares := range map[string][]float64{
		"at one server": {1, 0, 0}, "evenly": {0.25, 0.25, 0.25, 0.25}, "unevenly": {0.9, 0.07, 0.02, 0.01},
		"at 50 servers": func() (all []float64) {
			for range 50 {
				all = append(all, 0.02)
			}
			return all
		}(),
	} {
		for _, c := range []struct{ asked, assured, refused float64 }{{1000, 1000, 0}, {1900, 1125, 0}, {6000, 1125, 4000}} {
			var rates []float64
			for _, share := range shares {
				rates = append(rates, share*c.asked)
			}
			got, _ := offer(t, list, token, rates)
			if math.Abs(got[assured]-c.assured) > c.assured/30 || math.Abs(got[overCap]-c.refused) > c.refused/30 {
				t.Errorf("%s, of %v a second %.0f are assured and %.0f refused, want %v and %v", name, c.asked, got[assured], got[overCap], c.assured, c.refused)
			}
		}
	}
}

func TestOneAddressCannotUseUpTheCapOfAllWithoutAKey(t *testing.T) {
	accounts, now := NewAccounts(), time.Now()
	accounts.Follow(index.Readers{KeylessCap: 1000}, now)
	keyless, _ := accounts.Identify("")
	flood, light, admitted := new(admission.Reader), new(admission.Reader), 0
	for ms := range 10_000 {
		now = now.Add(time.Millisecond)
		for range 20 {
			if admitOne(keyless, flood, now) != overCap {
				admitted++
			}
		}
		if ms%10 == 0 && admitOne(keyless, light, now) == overCap {
			t.Fatalf("a reader of 100 a second is refused after %d ms", ms)
		}
	}
	if admitted < 8500 || admitted > 10_000 {
		t.Errorf("the flood had %d lookups in 10 s, and the other reader 1,000", admitted)
	}
}

func TestAFloodAtOneServerLeavesTheOthersTheirPartOfTheCap(t *testing.T) {
	for _, rates := range [][]float64{{20_000, 50}, {5000, 5000, 0, 50}} {
		all, quiet := offer(t, index.Readers{KeylessCap: 1000}, "", rates)
		if quiet[overCap] > 0 || math.Abs(all[ordinary]-1000) > 50 {
			t.Errorf("of %v a second, %.0f are admitted, and %.0f refused at the quiet server", rates, all[ordinary], quiet[overCap])
		}
	}
}

func TestALargeRequestLeavesNoDebtOnASharedCap(t *testing.T) {
	accounts, now := NewAccounts(), time.Now()
	accounts.Follow(index.Readers{KeylessCap: 100}, now)
	keyless, _ := accounts.Identify("")
	flood, light := new(admission.Reader), new(admission.Reader)
	for ms := range 5000 {
		now = now.Add(time.Millisecond)
		if keyless.Admit(1024, Size{}, flood, now); ms%200 == 0 && admitOne(keyless, light, now) == overCap {
			t.Fatalf("a reader of 5 a second is refused after %d ms", ms)
		}
	}
}

func TestAReaderWithinItsLimitsMayTurnToAnotherServer(t *testing.T) {
	token := NewToken()
	list := index.Readers{Keys: []index.ReaderKey{{Name: "r", Hash: Hash(token), Floor: 900, Cap: 1000}}}
	for _, hearsLeader := range []bool{true, false} {
		synctest.Test(t, func(t *testing.T) {
			server := NewAccounts()
			server.Follow(list, time.Now())
			account, _ := server.Identify("Bearer " + token)
			report := func(dead uint64) {
				server.Report()
				server.Hear(&replication.Use{Readers: []replication.ReaderUse{{ID: account.id, Rate: dead + account.use().Rate}}})
			}
			report(900)
			for began := time.Now(); time.Since(began) < 10*time.Second; time.Sleep(10 * time.Millisecond) {
				if over, assured := account.Admit(9, Size{}, nil, time.Now()); over > 0 || !assured {
					t.Fatalf("with a leader %v, after %v, %d are refused, and assured is %v", hearsLeader, time.Since(began), over, assured)
				}
				switch since := time.Since(began); {
				case !hearsLeader || since%replication.RenewPeriod != 0:
				case since <= replication.Lease:
					report(900)
				default:
					report(0)
				}
			}
		})
	}
}

func TestWithoutAKeyASequelGoesFirstAndShutsOutNobody(t *testing.T) {
	for _, crowd := range []int{1, 50} {
		for _, floodsSequels := range []bool{false, true} {
			if floodsSequels && crowd > 1 {
				continue // So many addresses take the whole cap with any kind of request.
			}
			accounts, now := NewAccounts(), time.Now()
			accounts.Follow(index.Readers{KeylessCap: 20}, now)
			keyless, _ := accounts.Identify("")
			flood, refusals := make([]admission.Reader, crowd), 0
			asker := &flood[0]
			if floodsSequels {
				asker = new(admission.Reader)
			}
			for ms := range 20_000 {
				now = now.Add(time.Millisecond)
				for i := range flood {
					keyless.Admit(1, Size{Sequel: floodsSequels}, &flood[i], now)
				}
				if ms%250 != 249 {
					continue
				}
				if over, _ := keyless.Admit(1, Size{Sequel: !floodsSequels}, asker, now); over == 0 {
					refusals = 0
				} else if refusals++; refusals > 1 {
					t.Fatalf("%d addresses flood (sequels: %t), and the other kind is refused twice running after %d ms", crowd, floodsSequels, ms)
				}
			}
		}
	}
}
