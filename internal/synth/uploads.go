package synth

import (
	"fmt"
	"math/rand/v2"
)

// An uploader is a provider with one advertisement and one context for each upload. Its chain is never stored: any
// advertisement follows from its place, and any upload from one of its hashes. So a world may have any number.
//
// The chain is rounds of roundUploads uploads, then one change of metadata, then one removal. Rounds 2n and 2n+1
// change the uploads of round n, so a change may come at once or only after millions of others:
//
//	upload in round n   new metadata in round   removed in round
//	0                   2n                      2n+1
//	1                   2n+1
//	2                                           2n
type uploader struct {
	first  Hash // of upload 0
	seed   uint64
	rounds int
}

const (
	roundUploads = 20
	revisionAt   = roundUploads
	removalAt    = roundUploads + 1
	roundAds     = roundUploads + 2

	largestUpload               = 100
	leastMetadata, mostMetadata = 50, 100

	// An upload's hash is uploadHashes and these fields, lowest first. Config.Take has the 16 bits above them.
	hashBits, uploadBits, uploaderBits = 7, 27, 13

	// StandardUploaders is how many chains share the uploads of the standard workload.
	StandardUploaders = 64
	// MaxUploads is how many uploads one chain can have.
	MaxUploads = 1 << uploadBits / roundUploads * roundUploads
	// MaxUploaders is how many chains of uploads a world can have.
	MaxUploaders = 1<<uploaderBits - 1
)

func (w *World) planUploads() {
	c := w.Config
	if c.Uploads > 0 {
		for i := range c.Uploaders {
			p := w.addUploader((c.Uploads + c.LaterUploads + c.Uploaders - 1) / c.Uploaders)
			p.announcer, p.timed = c.Announce, c.Announce && i%timedOneIn == 0
			w.Uploaders = append(w.Uploaders, p)
		}
	}
	for range c.Quiet {
		p := w.addUploader(roundUploads)
		p.announcer, p.timed = true, true
		w.Quiet = append(w.Quiet, p)
	}
	if c.LoneUploads > 0 {
		w.LoneUploader = w.addUploader(c.LoneUploads)
		w.LoneUploader.manner = manner{roundTrip: c.LoneRoundTrip, batches: c.LoneBatches}
	}
}

// BaseUploads returns how many advertisements of each of the Uploaders come before Config.LaterUploads.
func (w *World) BaseUploads() int {
	perRound := w.Config.Uploaders * roundUploads
	return (w.Config.Uploads + perRound - 1) / perRound * roundAds
}

func (w *World) addUploader(uploads int) *Provider {
	n := len(w.uploaders)
	if uploads > MaxUploads || n > MaxUploaders {
		panic(fmt.Sprintf("synth: no room for %d uploads in chain %d", uploads, n))
	}
	p := w.addProvider(w.role("uploader"), n)
	p.uploader = &uploader{
		first:  uploadHashes + (Hash(w.Config.Take)<<uploaderBits+Hash(n))<<(uploadBits+hashBits),
		seed:   w.derive(string(p.ID)),
		rounds: (uploads + roundUploads - 1) / roundUploads,
	}
	w.uploaders = append(w.uploaders, p)
	return p
}

// Uploads returns how many of an uploader's first advertisements are uploads.
func Uploads(advertisements int) int {
	return advertisements/roundAds*roundUploads + min(advertisements%roundAds, roundUploads)
}

// draw returns a number that belongs to one upload and one purpose.
func (u *uploader) draw(upload int, purpose uint64) uint64 {
	return mix(u.seed + uint64(upload)<<2 + purpose)
}

// hashes returns those of an upload. One in k has at least k, so half have one, and the mean is 5.2.
func (u *uploader) hashes(upload int) Range {
	first := u.first + Hash(upload)<<hashBits
	return Range{first, first + Hash(min(1<<32/(u.draw(upload, 0)>>32+1), largestUpload))}
}

// uploadAt returns the upload that advertisement seq is about.
func uploadAt(seq int) int {
	round, odd := seq/roundAds, seq/roundAds%2
	switch place := seq % roundAds; place {
	case revisionAt:
		return round/2*roundUploads + odd
	case removalAt:
		return round/2*roundUploads + 2 - 2*odd
	default:
		return round*roundUploads + place
	}
}

// An upload is a context and all that it points at, in one allocation.
type upload struct {
	Context
	ads      [3]Ad
	versions [3]*Ad
	entries  [1]Range
	id       [ContextIDSize]byte
	metadata [2][mostMetadata + 8]byte
}

// upload returns a new copy of one of p's contexts.
func (p *Provider) upload(number int) *Context {
	u, x := p.uploader, new(upload)
	x.entries[0] = u.hashes(number)
	x.Context = Context{p, number, appendNoise(append(x.id[:0], 0x01, 0x55, 0x12, 32), u.draw(number, 1), 4), x.versions[:0]}
	add := func(round, place int) *Ad {
		if round >= u.rounds {
			return nil
		}
		n := len(x.Versions)
		ad := &x.ads[n]
		*ad = Ad{Provider: p, Seq: round*roundAds + place, Context: &x.Context, Generation: &x.ads[0]}
		if place != removalAt {
			ad.Metadata = appendUploadMetadata(x.metadata[n][:0], u.draw(number, 2+uint64(n)))
		}
		x.Versions = append(x.Versions, ad)
		return ad
	}
	round, place := number/roundUploads, number%roundUploads
	first := add(round, place)
	first.Entries, first.New = x.entries[:], x.entries[:]
	switch place {
	case 0:
		add(2*round, revisionAt)
		first.Removal = add(2*round+1, removalAt)
	case 1:
		add(2*round+1, revisionAt)
	case 2:
		first.Removal = add(2*round, removalAt)
	}
	return &x.Context
}

// appendUploadMetadata appends the protocols of Context.revise, with a longer payload.
func appendUploadMetadata(dst []byte, seed uint64) []byte {
	size := leastMetadata + int(seed%(mostMetadata-leastMetadata+1))
	dst = append(dst, ownProtocols...)
	dst = append(dst, byte(size-len(dst)-1))
	return appendNoise(dst, seed, (size-len(dst)+7)/8)[:size]
}

// uploadAd returns a new copy of one of p's advertisements.
func (p *Provider) uploadAd(seq int) *Ad {
	versions := p.upload(uploadAt(seq)).Versions
	for versions[0].Seq != seq {
		versions = versions[1:]
	}
	return versions[0]
}

// Upload returns a new copy of the advertisement that uploads h, or nil. No other adds h.
func (w *World) Upload(h Hash) *Ad {
	if len(w.uploaders) == 0 || h < w.uploaders[0].uploader.first {
		return nil
	}
	n := (h - w.uploaders[0].uploader.first) >> (uploadBits + hashBits)
	if n >= Hash(len(w.uploaders)) {
		return nil
	}
	p := w.uploaders[n]
	number := int((h - p.uploader.first) >> hashBits)
	if number >= p.uploader.rounds*roundUploads || h >= p.uploader.hashes(number).End {
		return nil
	}
	return p.upload(number).Versions[0]
}

// live returns what is left of the uploads once so many advertisements are applied.
func (u *uploader) live(advertisements int) (contexts int, entries uint64) {
	for seq := range advertisements {
		switch n := (Entries{u.hashes(uploadAt(seq))}).Len(); seq % roundAds {
		case revisionAt:
		case removalAt:
			contexts, entries = contexts-1, entries-n
		default:
			contexts, entries = contexts+1, entries+n
		}
	}
	return contexts, entries
}

// anyUpload draws a hash of an upload that has been released, and perhaps removed.
func (g *Progress) anyUpload(rng *rand.Rand) Hash {
	uploaders := g.world.uploaders
	for i, first := 0, rng.IntN(max(len(uploaders), 1)); i < len(uploaders); i++ {
		p := uploaders[(first+i)%len(uploaders)]
		if released := Uploads(int(g.Ceiling(p) / 2)); released > 0 {
			hashes := p.uploader.hashes(rng.IntN(released))
			return hashes.First + Hash(rng.Uint64N(uint64(hashes.End-hashes.First)))
		}
	}
	return Absent
}
