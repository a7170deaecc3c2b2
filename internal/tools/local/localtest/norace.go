//go:build !race

package localtest

// Race is set if the race detector is on, in the test and in the processes that it starts.
const Race = false
