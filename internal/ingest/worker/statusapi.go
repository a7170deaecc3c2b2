package worker

import (
	"context"
	"encoding/json"
	"errors"
	"io"
	"net/http"

	"github.com/ipfs/go-cid"

	"github.com/hushdex/hushdex/internal/catalog/ledger/wire"
	"github.com/hushdex/hushdex/internal/outside"
)

const (
	// maxBatch is the most advertisements that IPNI lets one request ask after.
	maxBatch = 128
	// maxBatchSize holds that many of the longest links, with room for indentation.
	maxBatchSize = 128 << 10
)

var errNotAnAd = errors.New("not an advertisement's CID, which is DAG-JSON or DAG-CBOR; to look up content, use `hushdex find`")

// A statusForm turns statuses into what one version of the API answers with.
type statusForm interface {
	ad(cid.Cid, wire.AdStatus) any
	chain(wire.Publisher) any
	chains([]wire.Publisher) any
}

// A statusAPI serves the paths under /sync/status.
type statusAPI struct {
	worker *Worker
	form   statusForm
}

// A refusedAd stands in a batch's answer for an item that is no advertisement's CID. IPNI requires the two flags.
type refusedAd struct {
	Ad              string
	Indexed, Frozen bool
	Error           string
}

// describeAds returns the status of each text in the API's form, or a refusedAd.
func (a statusAPI) describeAds(ctx context.Context, texts []string) ([]any, error) {
	described := make([]any, len(texts))
	var ads []cid.Cid
	var places []int
	for i, text := range texts {
		if ad, err := outside.Link(text); err != nil {
			described[i] = refusedAd{Ad: text, Error: err.Error()}
		} else {
			ads, places = append(ads, ad), append(places, i)
		}
	}
	statuses, err := a.worker.adStatuses(ctx, ads)
	if err != nil {
		return nil, err
	}
	for n, status := range statuses {
		i := places[n]
		if isNoAd(ads[n], status) {
			described[i] = refusedAd{Ad: texts[i], Error: errNotAnAd.Error()}
			continue
		}
		described[i] = a.form.ad(ads[n], status)
	}
	return described, nil
}

func (a statusAPI) getAd(r *http.Request) (any, error) {
	described, err := a.describeAds(r.Context(), []string{r.PathValue("cid")})
	if err != nil {
		return nil, err
	}
	if refused, ok := described[0].(refusedAd); ok {
		return nil, fail(http.StatusBadRequest, "%s", refused.Error)
	}
	return described[0], nil
}

func (a statusAPI) postAds(r *http.Request) (any, error) {
	body, err := io.ReadAll(io.LimitReader(r.Body, maxBatchSize+1))
	if len(body) > maxBatchSize {
		return nil, fail(http.StatusBadRequest, "the request is past the limit of %d bytes", maxBatchSize)
	}
	var batch struct{ Ads []string }
	if err == nil {
		err = json.Unmarshal(body, &batch)
	}
	if err != nil {
		return nil, fail(http.StatusBadRequest, `the request must be JSON such as {"Ads":["baguq…"]}: %v`, err)
	}
	if len(batch.Ads) == 0 || len(batch.Ads) > maxBatch {
		return nil, fail(http.StatusBadRequest, "Ads must have 1 to %d CIDs, and has %d", maxBatch, len(batch.Ads))
	}
	described, err := a.describeAds(r.Context(), batch.Ads)
	return struct{ Statuses []any }{described}, err
}

func (a statusAPI) getChains(r *http.Request) (any, error) {
	publishers, err := a.worker.ledger.Publishers(r.Context())
	if len(publishers) == 0 {
		return nil, err
	}
	return a.form.chains(publishers), err
}

func (a statusAPI) getChain(r *http.Request) (any, error) {
	id, err := pathPeer(r)
	if err != nil {
		return nil, err
	}
	p, err := a.worker.ledger.Publisher(r.Context(), id, a.worker.terms().open)
	if p.Contact.Position == 0 {
		return nil, err
	}
	return a.form.chain(p), err
}
