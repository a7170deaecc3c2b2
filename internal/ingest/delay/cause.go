// Package delay finds out what keeps each chain from being up to date.
//
// It works like a profiler. A chain's worker marks when it waits for the publisher and when for the index, and a Board
// samples those marks. Nothing here reaches the catalog's log, and no decision rests on it.
package delay

// A Cause is what delays a chain, or is empty if nothing does. The page, the command and the metrics all use these names.
type Cause string

const (
	// PublisherLatency means that the publisher's replies are slow, or that the chain needs many of them in a row.
	PublisherLatency Cause = "publisher-latency"
	// PublisherErrors means that the publisher cannot be reached, refuses requests, or sends wrong bytes.
	PublisherErrors Cause = "publisher-errors"
	// Quota means that the next advertisement would pass a quota or another limit.
	Quota Cause = "quota"
	// Operator means that the chain waits for a permission, or for another decision of the operator.
	Operator Cause = "operator"
	// Index means that the worker, the catalog or the nodes are slow or unavailable.
	Index Cause = "index"
)

// Causes lists them all.
var Causes = []Cause{PublisherLatency, PublisherErrors, Quota, Operator, Index}
