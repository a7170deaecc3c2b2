package synth

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"os"

	"github.com/ipfs/go-cid"
	"github.com/ipni/go-libipni/find/model"
	"golang.org/x/sync/errgroup"
)

// resumeTries lets an index that has only just started, on a busy machine, miss a few timeouts.
const resumeTries = 6

// Resume releases what the index has acknowledged of these chains in an earlier run.
// Call it before anything is played.
func (s *Publishers) Resume(ctx context.Context) error {
	var listed []model.ProviderInfo
	var err error
	for range resumeTries {
		err = s.ask(ctx, s.client, s.options.Providers, new(int), http.MethodGet, "/providers", nil, &listed)
		if !os.IsTimeout(err) || ctx.Err() != nil {
			break
		}
	}
	if err != nil {
		return err
	}
	lasts := map[string]cid.Cid{}
	for _, info := range listed {
		lasts[string(info.AddrInfo.ID)] = info.LastAdvertisement
	}
	var group errgroup.Group
	for _, p := range s.publishers {
		if p != nil && lasts[string(p.provider.ID)].Defined() {
			group.Go(func() error { return s.resume(ctx, p, lasts[string(p.provider.ID)]) })
		}
	}
	return group.Wait()
}

func (s *Publishers) resume(ctx context.Context, p *publisher, last cid.Cid) error {
	for seq, _ := p.kept(); seq < p.provider.Len(); seq++ {
		if ctx.Err() != nil {
			return context.Cause(ctx)
		}
		if ad := p.provider.Ad(seq); s.CID(ad) == last {
			s.mu.Lock()
			defer s.mu.Unlock()
			p.acknowledged = ad.Seq + 1
			s.progress.RaiseCeiling(p.provider, ad.Done())
			s.progress.RaiseFloor(p.provider, ad.Done())
			return nil
		}
	}
	return fmt.Errorf("the index has more of %s's chain than this workload: use a longer stream or another seed", p.provider.ID)
}

// A bookmark says how far one chain had come. Without it, finding the index's place
// in the chain means signing every advertisement up to there again.
type bookmark struct {
	// Acknowledged and Released count advertisements. Last is the last acknowledged one.
	Acknowledged int     `json:"acknowledged"`
	Released     int     `json:"released"`
	Last         cid.Cid `json:"last"`
}

// Forget frees the blocks of the chains that are wholly acknowledged. Nothing may be playing.
func (s *Publishers) Forget() {
	for _, p := range s.publishers {
		if p == nil {
			continue
		}
		if mark := s.bookmark(p); mark.Acknowledged > 0 && mark.Acknowledged == mark.Released {
			p.startAt(mark.Acknowledged-1, mark.Last)
		}
	}
}

func (s *Publishers) bookmark(p *publisher) bookmark {
	s.mu.Lock()
	mark := bookmark{Acknowledged: p.acknowledged, Released: p.released()}
	s.mu.Unlock()
	if mark.Acknowledged > 0 {
		mark.Last = p.cid(mark.Acknowledged - 1)
	}
	return mark
}

// Save calls Forget, and writes how far each chain has come, for Restore.
func (s *Publishers) Save(path string) error {
	s.Forget()
	marks := map[string]bookmark{}
	for _, p := range s.publishers {
		if p != nil {
			marks[p.provider.ID.String()] = s.bookmark(p)
		}
	}
	if err := os.WriteFile(path+".new", must(json.Marshal(marks)), 0o600); err != nil {
		return err
	}
	return os.Rename(path+".new", path)
}

// Restore is Resume with the help of what Save wrote, if that file exists. It also
// announces again what was under way then, and waits until that is acknowledged.
func (s *Publishers) Restore(ctx context.Context, path string) error {
	var marks map[string]bookmark
	data, err := os.ReadFile(path)
	if errors.Is(err, fs.ErrNotExist) {
		return s.Resume(ctx)
	} else if err == nil {
		err = json.Unmarshal(data, &marks)
	}
	if err != nil {
		return fmt.Errorf("read %s: %w", path, err)
	}
	if _, same := marks[s.publishers[s.options.Part.Index].provider.ID.String()]; !same {
		return fmt.Errorf("%s is of another workload: give the flags that it was loaded with, or use an empty folder", path)
	}
	var underWay Script
	for _, p := range s.publishers {
		if p == nil {
			continue
		}
		mark := marks[p.provider.ID.String()]
		if mark.Acknowledged < 0 || mark.Acknowledged > mark.Released || mark.Released > p.provider.Len() {
			return fmt.Errorf("%s has more of %s's chain than this workload", path, p.provider.ID)
		}
		if mark.Acknowledged > 0 {
			p.startAt(mark.Acknowledged-1, mark.Last)
		}
		if mark.Released > mark.Acknowledged {
			underWay = append(underWay, p.provider.Ad(mark.Released-1))
		}
	}
	if err := s.Resume(ctx); err != nil {
		return err
	}
	if err := s.Prepare(ctx, underWay); err != nil {
		return err
	}
	s.Announce(underWay)
	return s.Wait(ctx, underWay)
}
