package client

import (
	"strconv"

	"github.com/hushdex/hushdex/internal/seal"
)

// pieceACL is newer than the table in package multicodec.
const pieceACL = 0x0922

// Protocols returns the multicodec names of the transfer protocols in r.Metadata,
// such as "transport-bitswap", as far as the metadata can be read. A code
// that has no name is given in hex, such as "0x300000".
func (r Record) Protocols() []string {
	codes, _ := seal.Protocols(r.Metadata)
	names := make([]string, len(codes))
	for i, code := range codes {
		names[i] = code.String()
		if code == pieceACL {
			names[i] = "transport-filecoin-piece-acl"
		} else if names[i][0] == 'C' { // "Code(n)": real names are in lower case
			names[i] = "0x" + strconv.FormatUint(uint64(code), 16)
		}
	}
	return names
}
