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
	// Seventh is that of release 7273c2bc, and the first whose programs report it.
	Seventh = 7
	// Eighth has the rows and steps of Seventh, and a few more. Its rules differ only where they name it.
	Eighth = 8

	// Program is the newest that this program knows. What depends on a version names that one, so that it still holds after the next.
	Program = Eighth
)
