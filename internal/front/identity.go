package front

import (
	"fmt"
	"net/http"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/ohttp"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/proto/replication"
	"github.com/hushdex/hushdex/internal/records"
	"github.com/hushdex/hushdex/internal/route"
	"github.com/hushdex/hushdex/internal/web"
)

// An identity is how a server tells askers which index its answers are of. Addresses change hands, and another index's answer looks like any other.
type identity struct {
	lookup.Identity
	lookupHeads      map[headKind]*web.Head
	encapsulatedHead *web.Head
	signedHead       *web.Head
	wrongKey         response
}

var anonymous = newIdentity(0, 0)

func newIdentity(cluster replication.ClusterID, name index.Name) *identity {
	id := &identity{lookupHeads: map[headKind]*web.Head{}}
	if cluster != 0 {
		id.Identity = lookup.Identity{Cluster: lookup.FormatName(uint64(cluster)), Index: lookup.FormatName(uint64(name))}
	}
	id.encapsulatedHead = newHead(http.StatusOK, ohttp.ResponseType, id.fields()...)
	id.signedHead = newHead(http.StatusOK, records.ContentType, id.fields()...)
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
	switch {
	case id.Cluster == "":
		return nil
	case id.Index == "":
		return []string{lookup.ClusterHeader, id.Cluster, "Access-Control-Expose-Headers", lookup.ClusterHeader}
	}
	return []string{lookup.ClusterHeader, id.Cluster, lookup.IndexHeader, id.Index, "Access-Control-Expose-Headers", lookup.ClusterHeader + ", " + lookup.IndexHeader}
}

// identity returns that of the placement.
func (s *Server) identity() *identity {
	if p := s.placement.Load(); p != nil {
		return p.identity
	}
	return anonymous
}

// admit refuses the answers of a node that has this cluster's credentials and another's data.
func (s *Server) admit(url string, from lookup.Identity) error {
	if from.Cluster != s.identity().Cluster {
		return fmt.Errorf("%w: %s answered for another index", route.ErrUnavailable, url)
	}
	return nil
}
