package filestore

import (
	"bytes"
	"crypto/sha256"
	"errors"
	"sync"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/node/store"
)

// Every store finds a large context by its alias, in a second tree. A small context has an entry under
// its alias among the other entries, so that only one shard holds it, and it moves and is repaired as they are.

func aliasKey(alias []byte) []byte {
	sum := sha256.Sum256(alias)
	return sum[:index.KeySize]
}

// aliasEntry returns a small context's entry for its alias. The value is what the key leaves out.
func aliasEntry(g index.Generation, alias []byte) index.Run {
	if len(alias) < index.KeySize {
		alias = new(index.AliasKey(alias))[:]
	}
	return index.Run{Generation: g, ValueSize: uint8(len(alias) - index.KeySize), Data: alias}
}

// aboutTree corrects an error's claim that dropping slots would help, if it is about aliases.
func aboutTree(tree int, err error) error {
	if corrupt, ok := errors.AsType[*store.CorruptError](err); ok && tree == aliasTree {
		return &store.CorruptError{File: corrupt.File, Refusal: corrupt.Refusal}
	}
	return err
}

// keepAliases is the alias tree's rewriteFunc. It drops twins, and the rows that are not of a large context.
func (s *summary) keepAliases(b *batch, write func([]row, []byte) error) error {
	kept := b.rows[:0]
	for _, r := range b.rows {
		if s.isLarge(r.generation()) && (len(kept) == 0 || !r.twin(&kept[len(kept)-1])) {
			kept = append(kept, r)
		}
	}
	return write(kept, b.data)
}

var aliasBatches = sync.Pool{New: func() any { return new(batch) }}

func (v *view) Alias(alias []byte, fetch *store.Fetch) (c index.Context, found bool, err error) {
	b := aliasBatches.Get().(*batch)
	defer aliasBatches.Put(b)
	b.reader = reader{purpose: forLookup, fetch: fetchOf(fetch)}
	defer func() { b.fetch.ended(err) }()
	shown, retired := false, index.ProviderNumber(0)
	take := func(holder index.Context) (more bool) {
		p, _ := v.Provider(holder.Provider)
		if p.Retired() {
			retired = max(retired, holder.Provider)
		}
		if shown = !p.Hidden; shown || retired == 0 || retired == holder.Provider {
			c, found = holder, true
		}
		return !shown
	}
	if err = v.largeByAlias(b, alias, take); err == nil && !shown {
		err = v.smallByAlias(b, alias, take)
	}
	if err != nil {
		return index.Context{}, false, err
	}
	return c, found, nil
}

func (v *view) largeByAlias(b *batch, alias []byte, take func(index.Context) (more bool)) error {
	k, t := keyOf(aliasKey(alias)), &v.trees[aliasTree]
	sampled := k.tail%sampleEvery == 0
	for _, p := range t.stripes[t.stripeOf(k.slot())].parts {
		if sampled {
			p.reads.Add(1)
		}
	}
	b.inlineOnly = false
	if _, err := t.gather(b, allOf(keyRange{k, k}), 0); err != nil {
		return aboutTree(aliasTree, err)
	}
	for _, found := range b.rows {
		l := v.contexts.get(found.generation())
		if l == nil || l.isOverride() {
			continue
		}
		if sampled {
			v.noteRead(l)
		}
		c, err := v.readContext(found.generation(), l, &b.reader)
		if err != nil || bytes.Equal(c.Alias, alias) && !take(c) {
			return err
		}
	}
	return nil
}

func (v *view) smallByAlias(b *batch, alias []byte, take func(index.Context) (more bool)) error {
	wanted := aliasEntry(0, alias)
	k := keyOf(wanted.Data)
	b.inlineOnly = true
	return v.trees[entryTree].walk(b, entryRange{keyRange{k, k}, 1, maxGeneration}, leastBudget, func() (more bool, err error) {
		for _, found := range b.rows {
			if !found.isAlias(b.data) {
				return false, nil // it is the key of some content, which may have any number of entries
			}
			if !bytes.Equal(found.value(b.data), wanted.Value(0)) {
				continue
			}
			g, copied := found.generation(), found.inline(b.data)
			c := index.Context{Generation: g, Provider: copied.provider(), Class: copied.class()}
			if l := v.contexts.get(g); l != nil {
				c, err = v.readContext(g, l, &b.reader)
			} else if v.inlineIsLive(g, c.Provider) {
				c.Sealed = bytes.Clone(copied.sealed())
			} else {
				continue
			}
			if c.Alias = bytes.Clone(alias); err != nil || !take(c) {
				return false, err
			}
		}
		return true, nil
	})
}
