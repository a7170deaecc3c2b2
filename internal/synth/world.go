// Package synth is a synthetic network of providers. A World is everything that
// they will ever advertise, as a pure function of a Config, so separate processes
// agree on it without talking. Publishers serve and announce it, and a Mix draws
// the lookups. Memory grows with the advertisements, but never with the hashes or the uploads.
package synth

import (
	"cmp"
	"crypto/ed25519"
	"encoding/binary"
	"fmt"
	"math/rand/v2"
	"slices"
	"time"

	"github.com/libp2p/go-libp2p/core/crypto"
	"github.com/libp2p/go-libp2p/core/peer"
)

const (
	// StandardProviders is how many providers the standard workload has.
	StandardProviders = 420
	// StandardRate is the hashes a second of the standard stream.
	StandardRate = 80_000
	// StandardContexts is how many contexts the standard workload has, whatever its size.
	StandardContexts = 1_000_000
)

// A Config fixes a World. Worlds that differ in Seed, Hashes, Contexts, Providers, RealRecords or Again
// share no provider and no hash. The other fields only make scripts longer.
type Config struct {
	Seed uint64 `json:"seed"`
	// Hashes is the number of distinct hashes in Base.
	Hashes uint64 `json:"hashes"`
	// Contexts is about how many live contexts Base has. They are as small as that takes, but
	// for those that Stream repeats, which are of full size. 0 gives all contexts the same
	// range of sizes, and so at least about 750 of them.
	Contexts int `json:"contexts,omitempty"`
	// Providers is how many share Base, Again and Stream. 0 means StandardProviders.
	Providers int `json:"providers,omitempty"`
	// RealRecords gives contexts 85 bytes of metadata in place of 15. Providers get 200 bytes of ID and addresses in place of 75, and a tenth get 1,500.
	RealRecords bool `json:"real_records,omitempty"`
	// Again asks for the script of that name.
	Again bool `json:"again,omitempty"`
	// Stream and Huge are the lengths of those scripts, in hashes.
	Stream uint64 `json:"stream,omitempty"`
	Huge   uint64 `json:"huge,omitempty"`
	// Outage asks for Outages, each with a burst of so many hashes.
	Outage uint64 `json:"outage,omitempty"`
	// Bulky asks for that script, with about so many bytes of addresses in each advertisement.
	Bulky int `json:"bulky,omitempty"`
	// Deep asks for that script, with so many contexts of each provider.
	Deep int `json:"deep,omitempty"`
	// Take gives the scripts from Huge on, but for Crowd, other providers and hashes.
	// An index that has had them can then have them again.
	Take uint16 `json:"take,omitempty"`
	// These are the lengths of those scripts, in advertisements that add hashes.
	Replay int `json:"replay,omitempty"`
	Churn  int `json:"churn,omitempty"`
	Fresh  int `json:"fresh,omitempty"`
	Crowd  int `json:"crowd,omitempty"`
	// OddOffers is how many of Crowd's first contexts offer HTTP in place of Bitswap.
	OddOffers int `json:"odd_offers,omitempty"`
	Far       int `json:"far,omitempty"`
	Hanging   int `json:"hanging,omitempty"`
	Withdrawn int `json:"withdrawn,omitempty"`
	// Many is how many providers Many and ManyHanging have together.
	Many int `json:"many,omitempty"`
	// Uploads are shared by so many Uploaders, and LoneUploads are those of LoneUploader, which is LoneRoundTrip away.
	// Each chain's are rounded up to twenties.
	Uploads       int           `json:"uploads,omitempty"`
	Uploaders     int           `json:"uploaders,omitempty"`
	LoneUploads   int           `json:"lone_uploads,omitempty"`
	LoneRoundTrip time.Duration `json:"lone_round_trip,omitempty"`
	// LaterUploads make the Uploaders' chains longer, beyond what is loaded.
	LaterUploads int `json:"later_uploads,omitempty"`
	// LoneBatches makes LoneUploader offer batches. All others serve only the requests of IPNI.
	LoneBatches bool `json:"lone_batches,omitempty"`
	// Announce makes the Uploaders announcers, which announce each advertisement on its own. Quiet is how many more announcers there are, with 20 uploads each.
	Announce bool `json:"announce,omitempty"`
	Quiet    int  `json:"quiet,omitempty"`
}

// A World is providers and their whole chains. It never changes after New.
type World struct {
	Config    Config
	Providers []*Provider

	// Base, Again and Stream follow each other on the same chains, so releasing a
	// part of one releases what comes before it. Base has two entries per hash on
	// average. Again resends every live entry, reshuffled. In Stream nine hashes in
	// ten are reshuffled repeats.
	Base, Again, Stream Script

	// The other scripts have providers and hashes of their own.
	Huge         Script // fills one context
	HugeRemoval  Script // removes it
	Replay       Script // one chain of ten-hash advertisements
	Churn        Script // one chain that adds one hash and removes it, over and over
	Fresh        Script // advertisements of 10,000 hashes, to play one at a time
	Crowd        Script // puts the hash Crowded in one context after another
	Far          Script // like Replay, from a publisher that is FarRoundTrip away and fails now and then
	Bulky        Script // contexts with large records
	BulkyRemoval Script // removes them
	Deep         Script // a few providers list the same few hashes of one bucket in every context
	DeepRemoval  Script // removes them
	Hanging      Script // one advertisement each from publishers that never answer
	Withdrawn    Script // one small context each from a few providers
	Withdrawals  Script // removes them, in the same order
	Many         Script // one advertisement each from publishers on hosts of their own, ManyRoundTrip away
	ManyHanging  Script // the same from a quarter as many that never answer

	// These have a context for each upload, and their chains in no script.
	Uploaders    []*Provider
	LoneUploader *Provider
	Quiet        []*Provider

	// Outages has a few providers with the same chain, since a change can be played only once.
	Outages []Outage

	// BesideDeep is a hash in the bucket of Deep that is never advertised.
	BesideDeep Hash

	uploaders []*Provider // all of them
	salt      uint64
	arena     arena
}

// An Outage is one provider's changes, in this order, to make while an index loses its catalog.
type Outage struct {
	Held    Script // a 64th as many hashes as Base
	Move    Script // changes the provider's addresses
	Removal Script // of Held
	Burst   Script // one advertisement of new hashes, in another context
}

// A Script is advertisements in the order of their release.
type Script []*Ad

// Hashes returns how many hashes s advertises, repeats included.
func (s Script) Hashes() (n uint64) {
	for _, ad := range s {
		n += ad.Entries.Len()
	}
	return n
}

// Sample returns a hash from each range that s adds, revises or removes. Together
// they show any of its advertisements that an index has lost.
func (s Script) Sample(rng *rand.Rand) (hashes []Hash) {
	for _, ad := range s {
		ranges := ad.New
		if len(ranges) == 0 {
			ranges = ad.Subject()
		}
		for _, r := range ranges {
			hashes = append(hashes, r.First+Hash(rng.Uint64N(uint64(r.End-r.First))))
		}
	}
	slices.Sort(hashes)
	return slices.Compact(hashes)
}

// A Provider publishes its own chain.
type Provider struct {
	Number int // in World.Providers
	ID     peer.ID
	// Chain and Contexts are empty for an uploader. Len and Ad are for any provider.
	Chain    []*Ad
	Contexts []*Context
	// Addresses holds each list that the provider gives, oldest first.
	Addresses []Addresses

	manner
	key      crypto.PrivKey
	uploader *uploader // or nil
	arena    *arena    // the world's
}

// Len returns how many advertisements p's whole chain has.
func (p *Provider) Len() int {
	if p.uploader != nil {
		return p.uploader.rounds * roundAds
	}
	return len(p.Chain)
}

// Ad returns one of p's advertisements. An uploader's is a new copy each time, so tell those apart by Seq.
func (p *Provider) Ad(seq int) *Ad {
	if p.uploader != nil {
		return p.uploadAd(seq)
	}
	return p.Chain[seq]
}

// hashesAt returns how many hashes an advertisement lists.
func (p *Provider) hashesAt(seq int) uint64 {
	if p.uploader == nil {
		return p.Chain[seq].Entries.Len()
	}
	if seq%roundAds >= roundUploads {
		return 0
	}
	return Entries{p.uploader.hashes(uploadAt(seq))}.Len()
}

// Addresses is one version of a provider's addresses.
type Addresses struct {
	Since int // the Seq of the first advertisement that gives them
	Addrs []string
}

// ContextIDSize is the length of every context ID.
const ContextIDSize = 36

// A Context is one context ID of one provider, through all its generations. It lies in the arena, unless it is an upload.
type Context struct {
	Provider *Provider
	Number   int // in Provider.Contexts
	ID       []byte
	// Versions holds the advertisements that start a generation, change the metadata
	// or remove the context, oldest first. No two have the same metadata.
	Versions []*Ad
}

// An Ad is one advertisement. Without a Context it only changes addresses. It lies in the arena, unless it is an uploader's.
type Ad struct {
	Provider *Provider
	Seq      int // in Provider.Chain
	Context  *Context
	// Metadata is nil in a removal.
	Metadata []byte
	Entries  Entries
	// New is the part of Entries that the generation did not hold before.
	New Entries
	// Generation is the advertisement that started this generation of Context.
	Generation *Ad
	// Removal is set on a Generation that ends, to the advertisement that ends it.
	Removal *Ad

	extended  []string // more addresses, as a list of extended providers that has only the provider itself
	addresses int      // in Provider.Addresses
	shuffle   uint64   // decides the order of Entries
}

// Removes reports whether a removes its context.
func (a *Ad) Removes() bool { return a.Context != nil && a.Metadata == nil }

// Offer returns the protocols of a's metadata, which is all but the bytes that tell versions apart.
func (a *Ad) Offer() []byte { return a.Metadata[:len(a.Metadata)-8] }

// Subject returns the hashes whose answers a bears on. It may be empty.
func (a *Ad) Subject() Entries {
	if len(a.Entries) == 0 && a.Generation != nil {
		return a.Generation.Entries
	}
	return a.Entries
}

// A Hash stands for a content hash. Base holds those below Config.Hashes.
type Hash uint64

// Each script mints hashes from a start of its own.
const (
	hugeHashes Hash = (iota + 1) << 48
	replayHashes
	churnHashes
	freshHashes
	hangingHashes
	// Crowded is the one hash of the script Crowd.
	Crowded
	// Absent and all later hashes below uploadHashes are never advertised.
	Absent

	farHashes       = replayHashes + 1<<47
	outageHashes    = churnHashes + 1<<47
	deepHashes      = hangingHashes + 1<<47
	bulkyHashes     = freshHashes + 1<<47
	withdrawnHashes = hugeHashes + 1<<47
	manyHashes      = Crowded + 1<<47

	uploadHashes Hash = 1 << 63
)

// A Range is the hashes from First up to, but not including, End.
type Range struct{ First, End Hash }

// Entries is ranges that are not empty and do not overlap.
type Entries []Range

// Len returns the number of hashes.
func (e Entries) Len() (n uint64) {
	for _, r := range e {
		n += uint64(r.End - r.First)
	}
	return n
}

// At returns hash i.
func (e Entries) At(i uint64) Hash {
	for ; i >= uint64(e[0].End-e[0].First); e = e[1:] {
		i -= uint64(e[0].End - e[0].First)
	}
	return e[0].First + Hash(i)
}

// with returns e and more, without the empty ranges.
func (e Entries) with(more ...Range) Entries {
	return slices.DeleteFunc(slices.Concat(e, more), func(r Range) bool { return r.First >= r.End })
}

// MultihashSize is the length of every multihash: SHA-256's code and size, and a digest.
const MultihashSize = 34

// AppendMultihash appends the multihash that h stands for.
func (w *World) AppendMultihash(dst []byte, h Hash) []byte {
	return appendNoise(append(dst, 0x12, 32), mix(w.salt+uint64(h)), 4)
}

// Multihash returns the multihash that h stands for.
func (w *World) Multihash(h Hash) []byte { return w.AppendMultihash(make([]byte, 0, MultihashSize), h) }

// mix is SplitMix64's output function, a bijection.
func mix(x uint64) uint64 {
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// appendNoise appends words of 8 bytes. Different seeds give different bytes.
func appendNoise(dst []byte, seed uint64, words int) []byte {
	for range words {
		seed += 0x9e3779b97f4a7c15
		dst = binary.LittleEndian.AppendUint64(dst, mix(seed))
	}
	return dst
}

// derive returns a seed that belongs to this world, one purpose and the given numbers.
func (w *World) derive(purpose string, numbers ...uint64) uint64 {
	x := w.salt
	for _, b := range []byte(purpose) {
		x = mix(x + uint64(b))
	}
	for _, n := range numbers {
		x = mix(x + n)
	}
	return x
}

// New plans the world of c.
func New(c Config) *World {
	c.Providers = cmp.Or(c.Providers, StandardProviders)
	w := &World{Config: c, salt: c.Seed}
	w.salt = w.derive(fmt.Sprint("world ", c.Again), c.Hashes, uint64(c.Providers))
	if c.Contexts > 0 {
		w.salt = w.derive("contexts", uint64(c.Contexts))
	}
	if c.RealRecords {
		w.salt = w.derive("real records")
	}
	w.arena.world = w
	w.planStandard()
	w.planSpecial()
	w.planUploads()
	w.pack()
	return w
}

// addProvider makes a provider whose identity follows from its role and its number in that role.
func (w *World) addProvider(role string, n int) *Provider {
	private := ed25519.NewKeyFromSeed(appendNoise(nil, w.derive(role, uint64(n)), ed25519.SeedSize/8))
	p := &Provider{Number: len(w.Providers), arena: &w.arena, key: must(crypto.UnmarshalEd25519PrivateKey(private))}
	p.ID = must(peer.IDFromPrivateKey(p.key))
	p.addAddresses()
	w.Providers = append(w.Providers, p)
	return p
}

// must is for calls that only bad input can fail, where the input is our own.
func must[T any](v T, err error) T {
	if err != nil {
		panic(err)
	}
	return v
}
