package replication

import "github.com/hushdex/hushdex/internal/platform/codec"

// Vitals is what a node or a front tells the operator of its service to readers. Nothing is decided by it.
type Vitals struct {
	// Slowness is empty unless the process has been slow in the last seconds, for SlowPercent of its time or work.
	Slowness    Slowness `json:"slowness,omitempty"`
	SlowPercent uint8    `json:"slow_percent,omitempty"`
	// SlowNodes names the few that a front has waited for most.
	SlowNodes []string `json:"slow_nodes,omitempty"`
	// Outgrown has the prefix lengths that readers have lately used although the index has outgrown them.
	Outgrown []Outgrown `json:"outgrown,omitempty"`
	// CertificateExpiry is in Unix seconds, or 0 without TLS.
	CertificateExpiry uint64 `json:"certificate_expiry,omitempty"`
	// Warming is set while a process that has just started is not ready for want of its cache.
	Warming bool `json:"warming,omitempty"`
}

// A Slowness is why a process is slow.
type Slowness string

const (
	// SlowCPU is a process whose work waits for a core, be it in its own queue or the kernel's.
	SlowCPU Slowness = "cpu"
	// SlowDisk is one whose lookups wait for reads.
	SlowDisk Slowness = "disk"
	// SlowPauses is one that stands still without wanting a core.
	SlowPauses Slowness = "pauses"
)

// Outgrown says that a prefix length's buckets have Percent of the size at which lookups fail, or 100 if they are past it.
type Outgrown struct {
	Bits    uint8 `json:"bits"`
	Percent uint8 `json:"percent"`
}

func (v Vitals) append(dst []byte) []byte {
	dst = codec.AppendUint(codec.AppendBytes(dst, v.Slowness), v.SlowPercent)
	dst = codec.AppendTexts(dst, v.SlowNodes)
	dst = codec.AppendList(dst, v.Outgrown, func(o Outgrown, dst []byte) []byte { return codec.AppendUint(codec.AppendUint(dst, o.Bits), o.Percent) })
	return codec.AppendBool(codec.AppendUint(dst, v.CertificateExpiry), v.Warming)
}

func readVitals(r *codec.Reader) Vitals {
	return Vitals{
		Slowness(r.Text()), codec.Uint[uint8](r), codec.List(r, (*codec.Reader).Text),
		codec.List(r, func(r *codec.Reader) Outgrown { return Outgrown{codec.Uint[uint8](r), codec.Uint[uint8](r)} }), r.Uint64(), r.Bool(),
	}
}
