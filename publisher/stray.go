package publisher

import (
	"context"
	"errors"
	"maps"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// clearStrays takes the next step for each of the index's temporary contexts that t lacks, and returns those that must stay. Moved is as in appendStages.
func (s *settling) clearStrays(ctx context.Context, t *tail, temporaries []Context) (strays [][]byte, moved bool, err error) {
	var ads []draft
	resent := maps.Clone(s.resent)
	for _, stray := range temporaries {
		if live := t.live[string(stray.ContextID)]; len(live) > 0 && !refilled(live) {
			continue
		}
		more, err := s.clear(ctx, t, stray)
		if err != nil {
			return nil, false, err
		}
		if ads = append(ads, more...); len(more) == 0 {
			strays = append(strays, stray.ContextID)
		}
	}
	if len(ads) == 0 {
		return strays, false, nil
	}
	if err = s.commit(ctx, t.head, ads, s.missedAddrs(ctx, t)); errors.Is(err, errOvertaken) {
		s.resent, err = resent, nil
	}
	return strays, true, err
}

// clear returns the next step in removing a temporary context that a lost branch has left. That branch may have emptied
// the target. So it goes only once this run has removed or replaced the target, or given it again all that it held before.
// No other removal in the chain counts, since it may be older than the lost branch.
func (s *settling) clear(ctx context.Context, t *tail, stray Context) (ads []draft, err error) {
	tags := temporaryID.FindStringSubmatch(string(stray.ContextID))
	if tags == nil {
		return nil, nil
	}
	whole, err := s.tailAfter(cid.Undef)
	if err != nil {
		return nil, err
	}
	if refilled(whole.live[string(stray.ContextID)]) {
		return []draft{removal(stray.ContextID)}, nil
	}
	for id, live := range whole.live {
		if tag([]byte(id)) != tags[1] || len(t.replacing([]byte(id))) > 0 || !s.inForce(t.live[id]) {
			continue
		}
		knowsOld := false
		for _, ad := range whole.ads {
			if string(ad.ContextID) == id {
				knowsOld = knowsOld && !ad.Remove || tag(ad.CID.Bytes()) == tags[2]
			}
		}
		if knowsOld && !s.resent[string(stray.ContextID)] {
			if knowsOld, err = s.stillHeld(ctx, live); err != nil {
				return nil, err
			}
		}
		if knowsOld && !s.resent[string(stray.ContextID)] {
			// The stray's metadata counts only while the index holds none for the target.
			metadata, err := s.index.Metadata(ctx, s.ID, []byte(id))
			if err != nil {
				return nil, err
			} else if len(metadata) == 0 {
				metadata = stray.Metadata
			}
			s.resent[string(stray.ContextID)] = true
			for _, ad := range live {
				if ad.Entries.Defined() {
					ads = append(ads, addition(ad.ContextID, ad.Entries, metadata, nil))
				}
			}
		}
		if len(ads) == 0 && (knowsOld || live[0].Remove && lists(s.obsolete, stray.ContextID)) {
			ads = []draft{removal(stray.ContextID)}
		}
	}
	return ads, nil
}

// stillHeld reports whether the index acknowledges the entries of some advertisements now. A lost branch may have withdrawn them.
func (s *settling) stillHeld(ctx context.Context, ads []*fetch.Advertisement) (bool, error) {
	for _, ad := range ads {
		if !ad.Entries.Defined() {
			continue
		}
		if status, err := s.index.status(ctx, ad.CID); err != nil || !status.Indexed {
			return false, err
		}
	}
	return true, nil
}

// refilled reports whether a temporary context was added to after its removal, as release 949f21bb could. Its target got the same.
func refilled(live []*fetch.Advertisement) bool { return len(live) > 1 && live[0].Remove }
