package objects

import (
	"context"
	"errors"
	"io"
	"net/http"
	"time"

	"github.com/aws/aws-sdk-go-v2/service/s3"
)

var errSilent = errors.New("the store has stopped answering")

// stirKey finds, in a call's context, the function to call whenever bytes move.
type stirKey struct{}

// untilSilent runs a call to a watchedClient, and ends it with errSilent once no byte of a body has moved for some time.
func untilSilent(ctx context.Context, patience time.Duration, call func(context.Context) error) error {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(patience, func() { cancel(errSilent) })
	defer timer.Stop()
	err := call(context.WithValue(ctx, stirKey{}, func() { timer.Reset(patience) }))
	if err != nil && errors.Is(context.Cause(ctx), errSilent) {
		return errSilent
	}
	return err
}

// A watchedClient tells untilSilent of its progress.
type watchedClient struct{ s3.HTTPClient }

func (c watchedClient) Do(request *http.Request) (*http.Response, error) {
	stir, watched := request.Context().Value(stirKey{}).(func())
	if watched && request.ContentLength > 0 {
		request.Body = watchedBody{request.Body, stir}
	}
	response, err := c.HTTPClient.Do(request)
	if watched && err == nil {
		response.Body = watchedBody{response.Body, stir}
	}
	return response, err
}

type watchedBody struct {
	io.ReadCloser
	stir func()
}

func (b watchedBody) Read(into []byte) (int, error) {
	n, err := b.ReadCloser.Read(into)
	if n > 0 {
		b.stir()
	}
	return n, err
}
