package index

import "fmt"

// A Format is a way to seal entries and records. It is chosen when a cluster is made.
type Format string

const (
	// IPNI seals as go-libipni does, so that its stock private reader works.
	IPNI Format = "ipni"
	// Compact seals a value in 16 bytes, and needs Hushdex's client or gateway.
	Compact Format = "compact"
)

// DefaultFormat is the format of a cluster that is made without naming one.
const DefaultFormat = Compact

// ParseFormat returns the format with the given name.
func ParseFormat(name string) (Format, error) {
	if f := Format(name); f == IPNI || f == Compact {
		return f, nil
	}
	return "", fmt.Errorf("unknown format %q: use %s or %s", name, Compact, IPNI)
}
