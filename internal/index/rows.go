package index

import "encoding/binary"

// Rows is entries in order of key and then generation, in a form that takes few instructions to read.
type Rows struct {
	List []Row
	// Data holds the values, none of which overlap.
	Data []byte
}

// A Row is an entry whose value lies in Rows.Data.
type Row struct {
	// Head and Tail are the key's first 64 and last 32 bits.
	Head       uint64
	Tail       uint32
	ValueAt    uint32
	Generation Generation
	ValueSize  uint8
}

// Key returns the row's key.
func (r *Row) Key() (k Key) {
	binary.BigEndian.PutUint64(k[:], r.Head)
	binary.BigEndian.PutUint32(k[8:], r.Tail)
	return k
}

// CutBefore takes the rows that come before an entry out of r, and returns them.
func (r *Rows) CutBefore(k *Key, g Generation) Rows {
	head, tail, n := k.Head(), binary.BigEndian.Uint32(k[8:]), 0
	for ; n < len(r.List); n++ {
		if row := &r.List[n]; row.Head > head || row.Head == head && (row.Tail > tail || row.Tail == tail && row.Generation >= g) {
			break
		}
	}
	before := Rows{r.List[:n], r.Data}
	r.List = r.List[n:]
	return before
}
