package worker

import (
	"fmt"
	"hash/crc32"
	"maps"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/ipfs/go-cid"
)

// encodeChainNotes writes a line for each note: the publisher's ID and then, which releases up to 949f21bb left out, the note's fields.
func encodeChainNotes(notes map[string]publisherNotes) (file []byte) {
	for _, name := range slices.Sorted(maps.Keys(notes)) {
		for _, by := range slices.Sorted(maps.Keys(notes[name])) {
			file = notes[name][by].appendLine(file, name, by)
		}
	}
	return file
}

// endOfNotes is the empty line after those. Only the lines of encodeLaterNotes may follow it.
const endOfNotes = "\n"

// encodeLaterNotes returns lines to append, which take the place of earlier notes. A crash can tear them, so each ends in a checksum.
func encodeLaterNotes(notes map[string]publisherNotes) (lines []byte) {
	for line := range strings.Lines(string(encodeChainNotes(notes))) {
		lines = append(lines, withChecksum(strings.TrimSuffix(line, "\n"))...)
	}
	return lines
}

// withChecksum ends a line with a field that decodeChainNote passes over.
func withChecksum(fields string) string {
	return fmt.Sprintf("%s\t#%08x\n", fields, crc32.ChecksumIEEE([]byte(fields)))
}

func (n chainNote) appendLine(file []byte, name string, by uint64) []byte {
	file = append(file, name...)
	if n.head.Defined() || by != 0 {
		file = fmt.Appendf(file, "\t%s %d %d %s %d", n.head, n.cluster, n.at, n.forked.Format(time.RFC3339Nano), by)
		for _, id := range n.lineage {
			file = fmt.Appendf(file, "\t%d", id)
		}
		for _, addr := range n.addrs {
			file = strconv.AppendQuote(append(file, '\t'), addr)
		}
	}
	return append(file, '\n')
}

// decodeChainNotes keeps of a damaged line what it can read, unless that was appended: no step has waited for a torn one.
func decodeChainNotes(file []byte) map[string]publisherNotes {
	notes := map[string]publisherNotes{}
	later := false
	for line := range strings.Lines(string(file)) {
		if later && line != withChecksum(line[:max(strings.LastIndexByte(line, '\t'), 0)]) {
			continue
		}
		later = later || line == endOfNotes
		if fields := strings.Split(strings.TrimSpace(line), "\t"); fields[0] != "" {
			if notes[fields[0]] == nil {
				notes[fields[0]] = publisherNotes{}
			}
			n, by := decodeChainNote(fields[1:])
			notes[fields[0]][by] = n
		}
	}
	return notes
}

func decodeChainNote(fields []string) (n chainNote, by uint64) {
	if len(fields) == 0 {
		return n, 0
	}
	var head, forked string
	if read, _ := fmt.Sscan(fields[0], &head, &n.cluster, &n.at, &forked, &by); read >= 4 {
		n.head, _ = cid.Decode(head)                       // which is then undefined
		n.forked, _ = time.Parse(time.RFC3339Nano, forked) // or zero
	}
	for _, field := range fields[1:] {
		if addr, err := strconv.Unquote(field); err == nil {
			n.addrs = append(n.addrs, addr)
		} else if id, err := strconv.ParseUint(field, 10, 64); err == nil {
			n.lineage = append(n.lineage, id)
		}
	}
	return n, by
}
