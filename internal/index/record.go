package index

import (
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A Generation numbers one life of a context, from 1, in log order. A removed
// generation never returns.
type Generation uint64

// MaxGeneration is the highest that a store can hold.
const MaxGeneration Generation = 1<<55 - 1

// A ProviderNumber stands for a provider on the read side, from 1, in log
// order. A provider that is reset gets a new one.
type ProviderNumber uint32

// A Class groups the contexts of one provider that offer the same protocols and
// the same extended providers, so that an answer needs only the newest of each.
// It runs from 1 to MaxClasses, and means nothing across providers.
type Class uint8

const (
	// Unclassed marks a context that the catalog has yet to class. No other context can stand in for it.
	Unclassed Class = 0
	// MaxClasses bounds the classes among one provider's live contexts.
	MaxClasses = 16
)

// A Context is the sealed record of one generation.
type Context struct {
	Generation Generation
	Provider   ProviderNumber
	// Class may change whenever the record is replaced.
	Class Class
	// Alias is a second name for the record, or empty. Format ipni puts its
	// metadata key here. It is fixed for a generation, and unique among the live ones of providers that are not hidden.
	Alias  []byte
	Sealed []byte
}

// AliasKey returns the key under which a small context is found by its alias. Lookups by alias are routed by it.
func AliasKey(alias []byte) (k Key) {
	copy(k[:], alias)
	return k
}

// MaxSmallRecordSize bounds the sealed record of a small context.
const MaxSmallRecordSize = 4096

// A Provider is the sealed record of one provider.
type Provider struct {
	Number ProviderNumber
	// Hidden keeps the provider's entries stored but out of every answer.
	Hidden bool
	Sealed []byte
}

// RetiredProvider returns the record of a number that a rebuild has replaced. It is hidden, but its contexts still answer by alias.
func RetiredProvider(n ProviderNumber) Provider { return Provider{Number: n, Hidden: true} }

// Retired reports whether p is such a record.
func (p Provider) Retired() bool { return p.Hidden && len(p.Sealed) == 0 }

// Append encodes p.
func (p Provider) Append(dst []byte) []byte {
	return codec.AppendBytes(codec.AppendBool(codec.AppendUint(dst, p.Number), p.Hidden), p.Sealed)
}

// ReadProvider decodes a Provider.
func ReadProvider(r *codec.Reader) Provider {
	return Provider{codec.Uint[ProviderNumber](r), r.Bool(), r.Bytes()}
}

// classShift puts a context's class above its provider's 32 bits in one number,
// so that a record which was stored without a class reads as Unclassed.
const classShift = 32

// Append encodes c.
func (c Context) Append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendUint(dst, c.Generation), uint64(c.Class)<<classShift|uint64(c.Provider))
	return codec.AppendBytes(codec.AppendBytes(dst, c.Alias), c.Sealed)
}

// ReadContext decodes a Context.
func ReadContext(r *codec.Reader) Context {
	generation, owner := codec.Uint[Generation](r), r.Uint64()
	if owner>>classShift > MaxClasses {
		r.Fail()
	}
	return Context{generation, ProviderNumber(owner), Class(owner >> classShift), r.Bytes(), r.Bytes()}
}
