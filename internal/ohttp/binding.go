package ohttp

import (
	"crypto/tls"
	"encoding/hex"
	"net"
)

// BindingHeader comes with the opening of a relay's stream, and shows that the stream ends at the relay. A proxy that serves as
// a relay might pass the WebSocket on to the index, which would then see all of a reader's lookups together.
const BindingHeader = "Hushdex-Binding"

// Binding returns what only the two ends of a connection know: its TLS channel binding (RFC 9266), or without TLS the
// address and port of the reader. It is empty if the connection has no binding.
func Binding(conn net.Conn, reader net.Addr) string {
	secure, ok := conn.(*tls.Conn)
	if !ok {
		return reader.String()
	}
	state := secure.ConnectionState()
	exported, _ := state.ExportKeyingMaterial("EXPORTER-Channel-Binding", nil, 32) // nil if it fails
	return hex.EncodeToString(exported)
}
