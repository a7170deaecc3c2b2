package reshape

import (
	"errors"
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog/operator"
	"github.com/hushdex/hushdex/internal/catalog/placement"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/proto/version"
)

// planReaders is Plan for a command about readers' keys.
func (p *Planner) planReaders(c operator.Command) (next *index.Map, why string, err error) {
	if p.log.Rules < version.Seventh {
		return nil, "", errors.New("readers' keys need every process on this release, so finish the upgrade first")
	}
	old := p.log.Shards
	readers := old.Readers
	switch c.Verb {
	case operator.AddReader:
		readers, err = readers.Add(index.ReaderKey{Name: c.Name, Hash: c.TokenHash, Floor: orZero(c.Floor), Cap: orZero(c.Cap)})
		why = fmt.Sprintf("reader %s has a key", c.Name)
	case operator.SetReader:
		readers, err = readers.Set(c.Name, c.Floor, c.Cap)
		key, _ := readers.Named(c.Name)
		why = fmt.Sprintf("reader %s has %s and %s", c.Name, describeRate("floor", key.Floor), describeRate("cap", key.Cap))
	case operator.RevokeReader:
		readers, err = readers.Revoke(c.Name, old.Version+1)
		why = fmt.Sprintf("the key of reader %s is revoked", c.Name)
	case operator.RefuseKeyless:
		readers, why = readers.SetKeyless(true, 0, old.Version+1), "readers without a key are turned away"
	default:
		readers, why = readers.SetKeyless(false, orZero(c.Cap), old.Version+1), "readers without a key are served, with "+describeRate("cap", orZero(c.Cap))
	}
	if err != nil || readers.Equal(old.Readers) {
		return nil, why, err
	}
	next = placement.WithKeys(old, old.OHTTP)
	next.Readers = readers
	return next, why, nil
}

func orZero(rate *uint32) uint32 {
	if rate == nil {
		return 0
	}
	return *rate
}

func describeRate(limit string, rate uint32) string {
	if rate == 0 {
		return "no " + limit
	}
	return fmt.Sprintf("a %s of %d lookups a second", limit, rate)
}
