package objects

import "context"

// maxCalls bounds the threads that a file system which hangs can hold. It leaves room for a few readers of 16 objects each.
const maxCalls = 64

// A cancellable Store returns from each call once its context ends, although a system call cannot be interrupted.
// The call itself goes on, as a request to S3 may, and touches nothing but the store.
type cancellable struct {
	folder
	calls chan struct{}
}

func newCancellable(f folder) Store { return cancellable{f, make(chan struct{}, maxCalls)} }

func await[T any](ctx context.Context, s cancellable, call func() (T, error)) (none T, _ error) {
	select {
	case s.calls <- struct{}{}:
	case <-ctx.Done():
		return none, ctx.Err()
	}
	var result T
	done := make(chan error, 1)
	go func() {
		var err error
		result, err = call()
		<-s.calls
		done <- err
	}()
	select {
	case err := <-done:
		return result, err
	case <-ctx.Done():
		return none, ctx.Err()
	}
}

func (s cancellable) Create(ctx context.Context, name string, data []byte) error {
	_, err := await(ctx, s, func() (any, error) { return nil, s.folder.Create(ctx, name, data) })
	return err
}

func (s cancellable) Get(ctx context.Context, name string) ([]byte, error) {
	return await(ctx, s, func() ([]byte, error) { return s.folder.Get(ctx, name) })
}

func (s cancellable) Exists(ctx context.Context, name string) (bool, error) {
	return await(ctx, s, func() (bool, error) { return s.folder.Exists(ctx, name) })
}

func (s cancellable) List(ctx context.Context, folder string) ([]string, error) {
	return await(ctx, s, func() ([]string, error) { return s.folder.List(ctx, folder) })
}

func (s cancellable) Delete(ctx context.Context, name string) error {
	_, err := await(ctx, s, func() (any, error) { return nil, s.folder.Delete(ctx, name) })
	return err
}
