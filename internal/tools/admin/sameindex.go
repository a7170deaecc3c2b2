package admin

import (
	"fmt"

	"github.com/hushdex/hushdex/internal/catalog"
	"github.com/hushdex/hushdex/internal/catalog/table"
	"github.com/hushdex/hushdex/internal/proto/lookup"
)

// inheritance returns what a new cluster takes over from a restored table and the newest commands, which may be nil.
// If those have two names, the commands may be of a drill or of a failed attempt, and only the operator knows which readers have.
func (m Mode) inheritance(restored, newest table.Reader) (catalog.Inheritance, error) {
	if !m.SameIndex {
		return catalog.Inheritance{}, nil
	}
	then, thenErr := catalog.ReadInheritance(restored)
	now, err := then, thenErr
	if newest != nil {
		now, err = catalog.ReadInheritance(newest)
	}
	thenName, nowName := lookup.FormatName(uint64(then.Name)), lookup.FormatName(uint64(now.Name))
	switch renamed := thenErr == nil && thenName != nowName; {
	case err != nil, m.Expect == nowName, m.Expect == "" && !renamed:
		return now, err
	case m.Expect == thenName:
		return then, thenErr
	case renamed:
		return now, fmt.Errorf("the restored index was named %s, and the file of --keep is of a later one named %s: give the name that readers have as --expect", thenName, nowName)
	}
	return now, fmt.Errorf("the restored index was named %s, and --expect is %q", nowName, m.Expect)
}
