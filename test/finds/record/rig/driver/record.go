// The driver publishes chains, reads them back, writes down all that it saw, and judges such a record.
package main

import (
	"bufio"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"os"
	"sync"

	"golang.org/x/sys/unix"
)

// A hash's number is its block times 2^24 plus its place in the block. Advertisements list whole blocks.
const (
	blockShift   = 24
	crowdedBlock = 0 // one hash under very many contexts
	deniedBlock  = 1 // what the operator takes down
	absentBlock  = 2 // never advertised
	stableBlock  = 3 // advertised first by every provider, and never removed
	firstShared  = 4
	sharedBlocks = 24
)

func multihashOf(seed, n int64) []byte {
	var in [16]byte
	binary.BigEndian.PutUint64(in[:], uint64(seed))
	binary.BigEndian.PutUint64(in[8:], uint64(n))
	sum := sha256.Sum256(in[:])
	return append([]byte{0x12, 0x20}, sum[:]...)
}

func keyOf(mh []byte) (key [12]byte) {
	var in [64 + 34]byte
	copy(in[:], "CR_DOUBLEHASH")
	copy(in[64:], mh)
	sum := sha256.Sum256(in[:])
	return [12]byte(sum[:12])
}

// An Ext is a set of extended providers: none if Who is negative.
type Ext struct {
	Who      int
	Override bool `json:",omitempty"`
	OwnMeta  bool `json:",omitempty"`
}

// A Rec is one record of an answer. Meta and Addr are the advertisement that set them, or -1 if they are nobody's.
type Rec struct {
	P, C, Who, Meta, Addr int
	Ext                   bool `json:",omitempty"`
	More                  bool `json:",omitempty"`
}

// An Event is one line of the record. Times are microseconds of CLOCK_MONOTONIC.
type Event struct {
	K      string // seed, ad, status, state, due, get, audit, order, note, mirror, probe, base, calm
	T0, T1 int64
	P      int        `json:",omitempty"`
	Seq    int        `json:",omitempty"`
	C      int        `json:",omitempty"` // context, 0 for none
	Rm     bool       `json:",omitempty"`
	Blocks [][2]int64 `json:",omitempty"` // number and size
	Meta   bool       `json:",omitempty"`
	Addr   int        `json:",omitempty"`
	Ext    *Ext       `json:",omitempty"`
	Stock  bool       `json:",omitempty"` // go-libipni's reader. Text then names any refusal that it hid.
	Via    string     `json:",omitempty"`
	Copy   string     `json:",omitempty"` // the local copy that was asked
	Key    string     `json:",omitempty"` // the name of the reader's key, or of its relay's or copy's
	H      int64      `json:",omitempty"`
	Hashes []int64    `json:",omitempty"` // of a base
	All    bool       `json:",omitempty"`
	Err    string     `json:",omitempty"`
	Text   string     `json:",omitempty"`
	Recs   []Rec      `json:",omitempty"`
	Sums   [][2]int64 `json:",omitempty"` // of an audit: entries and sum of keys, by a key's first byte
}

func now() int64 {
	var t unix.Timespec
	must(0, unix.ClockGettime(unix.CLOCK_MONOTONIC, &t))
	return t.Nano() / 1000
}

var journal struct {
	sync.Mutex
	*bufio.Writer
}

func write(e Event) {
	line, _ := json.Marshal(e)
	journal.Lock()
	must(journal.Write(append(line, '\n')))
	journal.Unlock()
}

func must[T any](v T, err error) T {
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(2)
	}
	return v
}

func main() {
	if len(os.Args) > 1 && os.Args[1] == "check" {
		check(os.Args[2:])
	} else {
		load()
	}
}
