package records

import (
	"bytes"
	"cmp"
	"errors"
	"slices"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// ErrMissing means that an answer names a record which the reader does not hold. It must cause no fetch.
var ErrMissing = errors.New("an answer names a record that is not held")

// A Version is a reader's records as of one mark. It never changes, so keeping the
// pointer until an answer is back pins it. A nil Version holds nothing.
type Version struct {
	held      lookup.Held
	complete  bool
	size      int
	signer    string
	providers []index.Provider // in order
	contexts  contextTable
}

// Held returns what to tell a server about v.
func (v *Version) Held() lookup.Held {
	if v == nil {
		return lookup.Held{}
	}
	return v.held
}

// Complete reports whether v has every record that the index had at its mark.
func (v *Version) Complete() bool { return v != nil && v.complete }

// Size returns about the bytes that v takes.
func (v *Version) Size() int {
	if v == nil {
		return 0
	}
	return v.size
}

// Resolve fills in the records that entries name, which were asked for with v.Held(). They must not be changed.
func (v *Version) Resolve(entries []lookup.Entry) error {
	for i := range entries {
		e := &entries[i]
		if e.Context == nil {
			c := v.context(e.Generation)
			e.Context, e.ProviderNumber = c.Sealed, c.Provider
		}
		if e.Provider == nil {
			e.Provider = v.provider(e.ProviderNumber)
		}
		if e.Context == nil || e.Provider == nil {
			return ErrMissing
		}
	}
	return nil
}

func (v *Version) context(g index.Generation) index.Context {
	if v == nil {
		return index.Context{}
	}
	return v.contexts.find(g)
}

func (v *Version) provider(n index.ProviderNumber) []byte {
	if v != nil {
		if i, found := findProvider(v.providers, n); found {
			return v.providers[i].Sealed
		}
	}
	return nil
}

func findProvider(list []index.Provider, n index.ProviderNumber) (place int, found bool) {
	return slices.BinarySearchFunc(list, n, func(p index.Provider, n index.ProviderNumber) int { return cmp.Compare(p.Number, n) })
}

// after returns the version that u leads to, without as many of its last records as keep it within maxSize.
func (v *Version) after(u *update, maxSize int) *Version {
	next := cmp.Or(v, &Version{}).withProviders(u.providers)
	next.held, next.complete = u.held(), u.complete
	next.size += next.contexts.set(u.contexts)
	end := u.end
	for next.size > maxSize && len(next.contexts.branches) > 0 {
		last := next.contexts.dropLast()
		next.size, end, next.complete = next.size-last.size(), last.index[0].generation, false
	}
	for next.size > maxSize {
		last := next.providers[len(next.providers)-1]
		next.size, next.held.Providers = next.size-recordOverhead-len(last.Sealed), last.Number-1
		next.providers, next.complete = next.providers[:len(next.providers)-1], false
	}
	next.held.Contexts[0].End = end
	return next
}

// withProviders takes changes that are in order. An empty record removes its provider.
func (v *Version) withProviders(changed []index.Provider) *Version {
	next, rest := *v, v.providers
	if len(changed) == 0 {
		return &next
	}
	next.providers = make([]index.Provider, 0, max(len(rest), len(changed)))
	for _, p := range changed {
		i, found := findProvider(rest, p.Number)
		if next.providers, rest = append(next.providers, rest[:i]...), rest[i:]; found {
			next.size, rest = next.size-recordOverhead-len(rest[0].Sealed), rest[1:]
		}
		if len(p.Sealed) > 0 {
			next.size += recordOverhead + len(p.Sealed)
			next.providers = append(next.providers, index.Provider{Number: p.Number, Sealed: bytes.Clone(p.Sealed)})
		}
	}
	next.providers = append(next.providers, rest...)
	return &next
}
