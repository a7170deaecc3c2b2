package loop

import "github.com/hushdex/hushdex/internal/platform/codec"

// AppendAddrs encodes a list of addresses.
func AppendAddrs(dst []byte, addrs []Addr) []byte {
	return codec.AppendList(dst, addrs, func(addr Addr, dst []byte) []byte { return codec.AppendBytes(dst, addr) })
}

// ReadAddrs decodes what AppendAddrs wrote.
func ReadAddrs(r *codec.Reader) []Addr {
	return codec.List(r, func(r *codec.Reader) Addr { return Addr(r.Text()) })
}
