package publisher

import (
	"bytes"
	"context"
	"crypto/rand"
	"crypto/sha256"
	"encoding/base32"
	"encoding/hex"
	"regexp"
	"slices"

	"github.com/ipfs/go-cid"
	cidlink "github.com/ipld/go-ipld-prime/linking/cid"
	"github.com/ipni/go-libipni/ingest/schema"

	"github.com/hushdex/hushdex/internal/ingest/fetch"
)

// IPNI can only remove a whole context, and an index may pass over any advertisement. So a replacement
// has three stages, each appended once the one before is acknowledged:
//
//  1. A temporary context gets the new entries. A notice follows, which lets an index go past old ones at which it is stuck.
//  2. The target is removed, and gets the same entries.
//  3. The temporary context is removed.
//
// The chain alone says how far it has come, so any run can continue it. The first stage removes nothing, not even
// what is left of an earlier replacement: only the index knows what that holds. See overridden.go.

const temporaryPrefix = fetch.ReplacementPrefix

// temporaryID has the tag of the target's ID. Releases up to 949f21bb read a second tag, which is now always that of cid.Undef.
var temporaryID = regexp.MustCompile(`^` + temporaryPrefix + `[0-9a-f]{32}[A-Z2-7]{16}$`)

// noticeID is that of a removal which gives notice. It is no context.
var noticeID = regexp.MustCompile(`^` + temporaryPrefix + `[0-9a-f]{16}$`)

// earlierTemporaryID is the form that earlier releases gave. It does not name the target.
var earlierTemporaryID = regexp.MustCompile(`^` + temporaryPrefix + `[A-Z2-7]{26}$`)

func tag(data []byte) string {
	sum := sha256.Sum256(data)
	return hex.EncodeToString(sum[:8])
}

// saltSize counts the random characters near the end of a temporary context's ID. As many follow, which mark the index that it was begun for.
const saltSize = 8

func newTemporaryID(target []byte, index string) []byte {
	return append(fetch.Replacement(target), tag(cid.Undef.Bytes())+markedFor(rand.Text()[:saltSize], index)...)
}

func markedFor(salt, index string) string {
	sum := sha256.Sum256([]byte(salt + index))
	return salt + base32.StdEncoding.EncodeToString(sum[:])[:saltSize]
}

// wasBegunFor takes the name of an index. It is false for any replacement of release 949f21bb or earlier.
func (r replacement) wasBegunFor(index string) bool {
	end := string(r.Temporary[len(r.Temporary)-2*saltSize:])
	return end == markedFor(end[:saltSize], index)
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
	return draft{Advertisement: schema.Advertisement{ContextID: contextID, Entries: cidlink.Link{Cid: entries}, Metadata: metadata}, target: target}
}

func addressesOnly() draft { return addition(nil, cid.Undef, nil, nil) }

func removal(contextID []byte) draft {
	return draft{Advertisement: schema.Advertisement{ContextID: contextID, Entries: schema.NoEntries, IsRm: true}}
}

// targetOf returns the context that ad's entries are to replace, or nothing.
func targetOf(ad *fetch.Advertisement) []byte {
	if ad.Remove || !temporaryID.Match(ad.ContextID) {
		return nil
	}
	return ad.EnvelopeField(fetch.TargetField)
}

// familyOf returns the same for a context, its temporary contexts and its notices.
func familyOf(contextID []byte) string {
	if temporaryID.Match(contextID) || noticeID.Match(contextID) {
		return string(contextID[len(temporaryPrefix):][:16])
	}
	return tag(contextID)
}

// A tail is what the advertisements after some point amount to.
type tail struct {
	underWay
	head cid.Cid
	ads  []*fetch.Advertisement // oldest first
	// live has each context's last removal and the additions since. Under "" is the last change of addresses alone.
	live      map[string][]*fetch.Advertisement
	addressed *fetch.Advertisement // the last that gave addresses
}

// tailAfter reads the whole chain if mark is not in it. No replacement may be under way at mark.
func (c *chain) tailAfter(mark cid.Cid) (*tail, error) {
	return c.partOfTail(context.Background(), mark, nil)
}

// partOfTail is tailAfter for some results of familyOf, or for all with nil.
func (c *chain) partOfTail(ctx context.Context, mark cid.Cid, families map[string]bool) (_ *tail, err error) {
	t := &tail{underWay: newUnderWay(), head: mark, live: map[string][]*fetch.Advertisement{}}
	t.ads, err = c.after(ctx, mark, func(ad *fetch.Advertisement) bool {
		if t.head == mark {
			t.head = ad.CID
		}
		if t.addressed == nil && len(ad.Addrs) > 0 {
			t.addressed = ad
		}
		return families == nil || families[familyOf(ad.ContextID)]
	})
	for _, ad := range t.ads {
		t.apply(ad)
	}
	return t, err
}

func (t *tail) apply(ad *fetch.Advertisement) {
	id := string(ad.ContextID)
	if ad.Remove && noticeID.MatchString(id) {
		return
	}
	t.follow(ad.Previous, ad.ContextID, targetOf(ad), ad.Remove)
	if ad.Remove || id == "" {
		t.live[id] = nil
	}
	// Entries that are sent again take the place of the first sending, which may have been passed over.
	earlier := slices.DeleteFunc(t.live[id], func(old *fetch.Advertisement) bool { return !old.Remove && old.Entries == ad.Entries })
	t.live[id] = append(earlier, ad)
}

// notice lets an index go past the advertisements of a context at which it is stuck.
func notice(contextID []byte) draft { return removal(fetch.Replacement(contextID)) }

// drafts returns the advertisements that start a change for the index of that name, which has listed some temporary contexts.
func (u *underWay) drafts(change Change, entries cid.Cid, index string, temporaries []Context) (ads []draft) {
	id := change.ContextID
	earlier, replacing := u.newest(id)
	switch {
	case len(id) == 0:
		return []draft{addressesOnly()}
	case change.Remove:
		return slices.Concat(u.removeStrays(id, temporaries), removeTemporaries(u.replacing(id)), []draft{removal(id)})
	case change.Replace:
		ads = []draft{addition(newTemporaryID(id, index), entries, change.Metadata, id), notice(id)}
		if replacing {
			ads = append(ads, notice(earlier.Temporary))
		}
		return ads
	case replacing: // the addition comes after that replacement, so it must outlast it
		ads = []draft{addition(earlier.Temporary, entries, change.Metadata, id)}
	}
	return append(ads, addition(id, entries, change.Metadata, nil))
}

func removeTemporaries(ended []replacement) (ads []draft) {
	for _, r := range ended {
		ads = append(ads, removal(r.Temporary))
	}
	return ads
}

func lists(contexts []Context, id []byte) bool {
	return slices.ContainsFunc(contexts, func(c Context) bool { return bytes.Equal(c.ContextID, id) })
}

// nextStage returns what follows in a context's newest replacement, once all that the chain says of both contexts is acknowledged.
func (t *tail) nextStage(r replacement) (ads []draft) {
	sent := t.live[string(r.Temporary)]
	missing := slices.ContainsFunc(sent, func(ad *fetch.Advertisement) bool {
		return !slices.ContainsFunc(t.live[string(r.Target)], func(other *fetch.Advertisement) bool { return other.Entries == ad.Entries })
	})
	switch ads = removeTemporaries(t.overriddenBy(r)); {
	case !r.Emptied:
		ads = append(ads, removal(r.Target))
	case !missing:
		return append(ads, removal(r.Temporary))
	}
	for _, ad := range sent {
		ads = append(ads, addition(r.Target, ad.Entries, ad.Metadata, nil))
	}
	return ads
}
