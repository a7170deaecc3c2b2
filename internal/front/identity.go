package front

import (
	"fmt"
	"net/http"

	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/web"
)

// An identity is how a server tells askers which cluster its answers are of. Addresses change hands, and another index's answer looks like any other.
type identity struct {
	// cluster is empty while this process has not heard from one.
	cluster     string
	lookupHeads map[headKind]*web.Head
	sealedHead  *web.Head
	wrongKey    response
}

var anonymous = newIdentity(0)

func newIdentity(cluster replication.ClusterID) *identity {
	id := &identity{lookupHeads: map[headKind]*web.Head{}}
	if cluster != 0 {
		id.cluster = fmt.Sprintf("%016x", uint64(cluster))
	}
	id.sealedHead = newHead(http.StatusOK, ohttp.ResponseType, id.fields()...)
	id.wrongKey = response{newHead(http.StatusBadRequest, ohttp.ProblemType, id.fields()...), []byte(ohttp.KeyProblem)}
	for i := range 8 * len(codes) {
		kind := headKind{lookup.Status(i / 8), i&1 != 0, i&2 != 0, i&4 != 0}
		code, more := codes[kind.refusal], id.fields()
		if kind.deadEnd {
			code = http.StatusGatewayTimeout
		}
		if kind.behind {
			more = append(more, lookup.BehindHeader, "1")
		}
		if !kind.last {
			more = append(more, "X-Accel-Buffering", "no") // or nginx holds early answers back for late ones
		}
		id.lookupHeads[kind] = newHead(code, lookup.ContentType, more...)
	}
	return id
}

// fields returns names and values in turn.
func (id *identity) fields() []string {
	if id.cluster == "" {
		return nil
	}
	return []string{lookup.ClusterHeader, id.cluster, "Access-Control-Expose-Headers", lookup.ClusterHeader}
}

// identity returns that of the placement.
func (s *Server) identity() *identity {
	if p := s.placement.Load(); p != nil {
		return p.identity
	}
	return anonymous
}

// admit refuses the answers of a node that has this cluster's credentials and another's data.
func (s *Server) admit(url, cluster string) error {
	if cluster != s.identity().cluster {
		return fmt.Errorf("%w: %s answered for another index", route.ErrUnavailable, url)
	}
	return nil
}
