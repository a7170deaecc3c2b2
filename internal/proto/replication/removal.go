package replication

import (
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/codec"
)

// A RemovalRequest asks a node for the context that had an alias until a recent removal.
type RemovalRequest struct {
	Request
	Alias []byte
}

func (m RemovalRequest) append(dst []byte) []byte {
	return codec.AppendBytes(m.appendTo(append(dst, kindRemovalRequest)), m.Alias)
}

func readRemovalRequest(r *codec.Reader) Message { return RemovalRequest{readRequest(r), r.Bytes()} }

// A RemovedContext is what a node remembers of one. Sealed is empty if there is none.
type RemovedContext struct {
	Generation index.Generation
	Provider   index.ProviderNumber
	Sealed     []byte
	// SwappedOut is set if a rebuild has replaced the provider.
	SwappedOut bool
}

// A RemovalReply answers a RemovalRequest.
type RemovalReply struct {
	ID uint64
	// Declined is set if the node cannot tell now. The rest then means nothing.
	Declined bool
	// The node knows of every recent removal in the alias's slot that came after one position, and through another.
	After, Through index.Position
	// Earlier has the addresses of the nodes that may know of those up to After.
	Earlier []string
	Context RemovedContext
}

func (m RemovalReply) append(dst []byte) []byte {
	dst = codec.AppendBool(codec.AppendUint(append(dst, kindRemovalReply), m.ID), m.Declined)
	dst = codec.AppendTexts(codec.AppendUint(codec.AppendUint(dst, m.After), m.Through), m.Earlier)
	dst = codec.AppendUint(codec.AppendUint(dst, m.Context.Generation), m.Context.Provider)
	return codec.AppendBool(codec.AppendBytes(dst, m.Context.Sealed), m.Context.SwappedOut)
}

func readRemovalReply(r *codec.Reader) Message {
	return RemovalReply{
		r.Uint64(), r.Bool(), codec.Uint[index.Position](r), codec.Uint[index.Position](r), codec.List(r, (*codec.Reader).Text),
		RemovedContext{codec.Uint[index.Generation](r), codec.Uint[index.ProviderNumber](r), r.Bytes(), r.Bool()},
	}
}
