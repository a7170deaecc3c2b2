// Package version numbers what the processes of a cluster may send and store.
//
// The cluster version is the version of the rules in the catalog's log. It rises once every process runs a program
// that knows the next one. Until then an earlier program may come back, so nothing that it could not read is sent or stored.
//
// A process may learn of a rise later than its peers, and knows no version at all, 0, until the catalog has told it one.
// So the version decides only what a process sends or stores. What it receives, it must always understand.
package version

const (
	// Sixth is that of release ab2859b0, which does not report it. It is the first from which a cluster upgrades without stopping.
	Sixth = 6
	// Seventh is the first whose programs report it.
	Seventh = 7

	// Program is the newest that this program knows.
	Program = Seventh
)
