package auth

import (
	"fmt"
	"slices"
	"strings"
)

// A SetID names the credentials that one authority signed, one for each role. A rotation adds a set.
type SetID string

// FirstSet is the one that a cluster starts with.
const FirstSet SetID = ""

func (id SetID) String() string {
	if id == FirstSet {
		return "first"
	}
	return string(id)
}

// Secrets has one secret for each set that a credential holds. It always has FirstSet's.
type Secrets map[SetID][32]byte

// A Holder is a running process, and the sets that it trusts, oldest first.
type Holder struct {
	Role   Role    `json:"role"`
	Host   string  `json:"host"`
	Trusts []SetID `json:"trusts"`
}

// DescribeHolders names the first few of the holders that pass a test, or returns "".
func DescribeHolders(holders []Holder, passes func(Holder) bool) string {
	const most = 8
	var names []string
	for _, h := range holders {
		if passes(h) {
			names = append(names, fmt.Sprintf("%s at %s", h.Role, h.Host))
		}
	}
	slices.Sort(names)
	if names = slices.Compact(names); len(names) > most {
		names = append(names[:most], fmt.Sprintf("and %d more", len(names)-most))
	}
	return strings.Join(names, ", ")
}
