package ohttp

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"net/http"
)

// ErrNotEncapsulated reports a 200 that holds no encapsulated response, as from something that is not a relay.
var ErrNotEncapsulated = errors.New("the response is not of type " + ResponseType)

// A StatusError is an HTTP status outside the encapsulation. Either the relay or the gateway may have chosen it.
type StatusError int

func (e StatusError) Error() string {
	return fmt.Sprintf("%d %s", int(e), http.StatusText(int(e)))
}

// maxProblemSize bounds the body of an error that is not encapsulated.
const maxProblemSize = 4 << 10

// RoundTrip encapsulates a request to key, posts it to a relay and opens the response.
// It follows no redirect, and sends no field that could tell readers apart.
func RoundTrip(ctx context.Context, transport http.RoundTripper, relay string, key KeyConfig, r Request) (Response, error) {
	encapsulated, exchange, err := key.Encapsulate(r)
	if err != nil {
		return Response{}, err
	}
	return exchange.RoundTrip(ctx, transport, relay, encapsulated)
}

// RoundTrip posts the exchange's own encapsulated request, and opens the response.
func (x Exchange) RoundTrip(ctx context.Context, transport http.RoundTripper, relay string, encapsulated []byte) (Response, error) {
	response, err := Post(ctx, transport, relay, encapsulated)
	if err != nil {
		return Response{}, err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		if IsKeyProblem(response) {
			return Response{}, ErrKey
		}
		return Response{}, StatusError(response.StatusCode)
	}
	if !IsType(response.Header.Get("Content-Type"), ResponseType) {
		return Response{}, ErrNotEncapsulated
	}
	// A longer response is cut, and then does not open.
	body := bytes.NewBuffer(make([]byte, 0, responseNonceSize+smallestResponse+tagSize+bytes.MinRead))
	if _, err := body.ReadFrom(io.LimitReader(response.Body, MaxResponseSize)); err != nil {
		return Response{}, err
	}
	return x.OpenResponse(body.Bytes())
}

// Post sends an encapsulated request to a relay or a gateway, once at most (RFC 9458, 6.5).
func Post(ctx context.Context, transport http.RoundTripper, url string, encapsulated []byte) (*http.Response, error) {
	request, err := http.NewRequestWithContext(ctx, http.MethodPost, url, bytes.NewReader(encapsulated))
	if err != nil {
		return nil, err
	}
	request.GetBody = nil // without which net/http cannot repeat it
	// A nil field is not sent.
	request.Header = http.Header{"Content-Type": {RequestType}, "User-Agent": nil}
	return transport.RoundTrip(request)
}

// IsKeyProblem reads the body of an error, and reports whether it is a KeyProblem.
func IsKeyProblem(response *http.Response) bool {
	var problem struct{ Type string }
	body, err := io.ReadAll(io.LimitReader(response.Body, maxProblemSize))
	return err == nil && json.Unmarshal(body, &problem) == nil && problem.Type == KeyProblemType
}
