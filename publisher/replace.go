package publisher

import (
	"bytes"
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"regexp"
	"slices"

	"github.com/ipfs/go-cid"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/ingest/schema"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// IPNI can only remove a whole context, and an index may pass over any advertisement. So a replacement
// has three stages, each appended once the one before is acknowledged:
//
//  1. A temporary context gets the new entries. A notice follows, which lets an index go past old ones at which it is stuck.
//  2. The target is removed, and gets the same entries.
//  3. The temporary context is removed.
//
// The chain alone says how far it has come, so any run can continue it.

const temporaryPrefix = fetch.ReplacementPrefix

// temporaryID captures the tags of the target's ID and of the target's last advertisement. They
// tell a folder that was restored without the replacement what it was for.
var temporaryID = regexp.MustCompile(`^` + temporaryPrefix + `([0-9a-f]{16})([0-9a-f]{16})[A-Z2-7]{16}$`)

// noticeID is that of a removal which gives notice. It is no context.
var noticeID = regexp.MustCompile(`^` + temporaryPrefix + `[0-9a-f]{16}$`)

// earlierTemporaryID is the form that earlier releases gave. It does not name the target.
var earlierTemporaryID = regexp.MustCompile(`^` + temporaryPrefix + `[A-Z2-7]{26}$`)

func tag(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:8])
}

func newTemporaryID(target []byte, last cid.Cid) []byte {
	return append(fetch.Replacement(target), tag(last.Bytes())+rand.Text()[:16]...)
}

// A draft is an advertisement before it is linked and signed. Target is set if it adds to a temporary context.
type draft struct {
	schema.Advertisement
	target []byte
}

func addition(contextID []byte, entries cid.Cid, metadata, target []byte) draft {
	if !entries.Defined() {
		entries = schema.NoEntries.Cid
	}
	return draft{schema.Advertisement{ContextID: contextID, Entries: cidlink.Link{Cid: entries}, Metadata: metadata}, target}
}

func removal(contextID []byte) draft {
	return draft{Advertisement: schema.Advertisement{ContextID: contextID, Entries: schema.NoEntries, IsRm: true}}
}

// targetOf returns the context that ad's entries are to replace, or nothing.
func targetOf(ad *fetch.Advertisement) []byte {
	if ad.Remove || !temporaryID.Match(ad.ContextID) {
		return nil
	}
	signed, err := schema.BytesToAdvertisement(ad.CID, ad.Block)
	for rest := signed.Signature; err == nil && len(rest) > 0; {
		number, _, size := protowire.ConsumeField(rest)
		if size < 0 {
			break
		}
		if number == targetField {
			target, _ := protowire.ConsumeBytes(rest[protowire.SizeTag(number):])
			return target
		}
		rest = rest[size:]
	}
	return nil
}

// A replacement is one whose temporary context the chain has not removed.
type replacement struct {
	temporary, target []byte
	// emptied is set from the second stage on.
	emptied bool
}

// A tail is what the advertisements after some point amount to.
type tail struct {
	ads []*fetch.Advertisement // oldest first
	// live has each context's last removal and the additions since. Under "" is the last change of addresses alone.
	live         map[string][]*fetch.Advertisement
	replacements []*replacement       // oldest first
	addressed    *fetch.Advertisement // the last that gave addresses
}

// tailAfter reads the whole chain if mark is not in it. No replacement may be under way at mark.
func (c *chain) tailAfter(mark cid.Cid) (*tail, error) {
	t := &tail{live: map[string][]*fetch.Advertisement{}}
	for ad, err := range c.advertisements() {
		if err != nil {
			return nil, err
		}
		if ad.CID == mark {
			break
		}
		t.ads = append(t.ads, ad)
	}
	slices.Reverse(t.ads)
	for _, ad := range t.ads {
		t.apply(ad)
	}
	// Only now, since decoding a target is slow and most replacements are over.
	t.replacements = slices.DeleteFunc(t.replacements, func(r *replacement) bool {
		r.target = targetOf(t.live[string(r.temporary)][0])
		return r.target == nil
	})
	return t, nil
}

func (t *tail) apply(ad *fetch.Advertisement) {
	id := string(ad.ContextID)
	if len(ad.Addrs) > 0 {
		t.addressed = ad
	}
	if ad.Remove && noticeID.MatchString(id) {
		return
	}
	if ad.Remove {
		t.replacements = slices.DeleteFunc(t.replacements, func(r *replacement) bool { return string(r.temporary) == id })
		for _, r := range t.replacements {
			r.emptied = r.emptied || bytes.HasPrefix(r.temporary, fetch.Replacement(ad.ContextID))
		}
	} else if len(t.live[id]) == 0 && temporaryID.MatchString(id) {
		t.replacements = append(t.replacements, &replacement{temporary: ad.ContextID})
	}
	if ad.Remove || id == "" {
		t.live[id] = nil
	}
	// Entries that are sent again take the place of the first sending, which may have been passed over.
	earlier := slices.DeleteFunc(t.live[id], func(old *fetch.Advertisement) bool { return !old.Remove && old.Entries == ad.Entries })
	t.live[id] = append(earlier, ad)
}

// replacing returns the replacements of a context that are under way, oldest first. All but the last have emptied it.
func (t *tail) replacing(target []byte) []*replacement {
	return slices.DeleteFunc(slices.Clone(t.replacements), func(r *replacement) bool { return !bytes.Equal(r.target, target) })
}

func (t *tail) isNewest(r *replacement) bool {
	all := t.replacing(r.target)
	return r == all[len(all)-1]
}

// drafts returns the advertisements that start a change. Last is the context's last advertisement, and temporaries are those that the index holds.
func (t *tail) drafts(change Change, entries, last cid.Cid, temporaries []Context) (ads []draft) {
	id := change.ContextID
	switch {
	case len(id) == 0:
		return []draft{{Advertisement: schema.Advertisement{Entries: schema.NoEntries}}}
	case change.Remove:
		for _, r := range t.replacing(id) {
			ads = append(ads, removal(r.temporary))
		}
		return append(ads, removal(id))
	case !change.Replace:
		// An addition comes after the replacements that are under way, so it must outlast them.
		for _, r := range t.replacing(id) {
			ads = append(ads, addition(r.temporary, entries, change.Metadata, id))
		}
		return append(ads, addition(id, entries, change.Metadata, nil))
	}
	// The index may be waiting at an earlier replacement's entries, and goes on if they are withdrawn.
	notices := []draft{removal(fetch.Replacement(id))}
	for _, r := range t.replacing(id) {
		if !r.emptied {
			ads = append(ads, removal(r.temporary))
			continue
		}
		notices = append(notices, removal(fetch.Replacement(r.temporary)))
		if live := t.live[string(id)]; lists(temporaries, r.temporary) && (len(live) != 1 || !live[0].Remove) {
			ads = append(ads, removal(id))
		}
	}
	return slices.Concat(ads, []draft{addition(newTemporaryID(id, last), entries, change.Metadata, id)}, notices)
}

// temporariesOf returns those of some temporary contexts that are for a target.
func temporariesOf(target []byte, temporaries []Context) []Context {
	return slices.DeleteFunc(slices.Clone(temporaries), func(c Context) bool { return !bytes.HasPrefix(c.ContextID, fetch.Replacement(target)) })
}

func lists(contexts []Context, id []byte) bool {
	return slices.ContainsFunc(contexts, func(c Context) bool { return bytes.Equal(c.ContextID, id) })
}

// nextStage returns what follows in a context's newest replacement, once all that the chain says of both contexts is acknowledged.
func (t *tail) nextStage(r *replacement) (ads []draft) {
	sent := t.live[string(r.temporary)]
	missing := slices.ContainsFunc(sent, func(ad *fetch.Advertisement) bool {
		return !slices.ContainsFunc(t.live[string(r.target)], func(other *fetch.Advertisement) bool { return other.Entries == ad.Entries })
	})
	switch {
	case r.emptied && !missing:
		return []draft{removal(r.temporary)}
	case r.emptied: // a copy of the folder has only a part of the second stage
	default:
		for _, earlier := range t.replacing(r.target) {
			if earlier != r {
				ads = append(ads, removal(earlier.temporary))
			}
		}
		ads = append(ads, removal(r.target))
	}
	for _, ad := range sent {
		ads = append(ads, addition(r.target, ad.Entries, ad.Metadata, nil))
	}
	return ads
}
