package relay

import (
	"fmt"
	"net/http"
)

// An outcome is an encapsulated response, or else an error in the relay's own words. No cookie, redirect or text of the index's reaches the reader.
type outcome struct {
	status       int
	encapsulated []byte
	why          string
	// passing is set if another server of the index might do better, and unsent if the index cannot have seen the request.
	passing, unsent bool
}

// forRepeatable keeps 503 for a request that the index has not seen. Only that may be sent to another relay.
func (o outcome) forRepeatable() outcome {
	if o.unsent {
		o.status = http.StatusServiceUnavailable
	} else if o.status == http.StatusServiceUnavailable {
		o.status = http.StatusBadGateway
	}
	return o
}

var (
	wrongType = outcome{status: http.StatusUnsupportedMediaType, why: "a relay takes only message/ohttp-req"}
	tooMany   = outcome{status: http.StatusTooManyRequests, why: "too many requests from this address are under way"}
	taken     = outcome{status: http.StatusConflict, why: "the relay has had this request already"}
	noRoom    = outcome{status: http.StatusTooManyRequests, why: "too many large responses are waiting for their readers"}

	notOneIndex = outcome{status: http.StatusServiceUnavailable, why: "the relay's find URLs are not known to lead to one index"}
	unreachable = outcome{status: http.StatusBadGateway, why: "the relay cannot reach the index"}
	lost        = outcome{status: http.StatusBadGateway, why: "the relay got no response from the index", passing: true}
	cutShort    = outcome{status: http.StatusBadGateway, why: "the index's response was cut short or too long", passing: true}

	keyProblem  = outcome{status: http.StatusBadRequest}
	overloaded  = outcome{status: http.StatusTooManyRequests, why: "the index is overloaded"}
	turnedAway  = outcome{status: http.StatusBadGateway, why: "the index has turned the relay away: its HUSHDEX_TOKEN is missing, wrong or revoked", passing: true}
	unavailable = outcome{status: http.StatusServiceUnavailable, why: "the index is unavailable", passing: true}
)

// refusal returns the outcome for a status of the index's that came without an encapsulated response, and is no problem with the key.
func refusal(status int) outcome {
	switch status {
	case http.StatusTooManyRequests:
		return overloaded
	case http.StatusServiceUnavailable:
		return unavailable
	case http.StatusUnauthorized:
		return turnedAway
	}
	return outcome{status: http.StatusBadGateway, why: fmt.Sprintf("the index answered %d without a sealed response", status), passing: true}
}
