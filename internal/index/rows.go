package index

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
