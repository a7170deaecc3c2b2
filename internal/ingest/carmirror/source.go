package carmirror

import (
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/http"
	"net/url"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"gocloud.dev/gcerrors"
	"golang.org/x/sync/semaphore"

	"github.com/hushdex/hushdex/internal/archive/objects"
	"github.com/hushdex/hushdex/internal/outside"
	"github.com/hushdex/hushdex/internal/platform/dial"
)

// A source opens a mirror's file by its path. It returns fs.ErrNotExist only if the mirror has said that it has none,
// and fs.ErrPermission for a refusal, which may or may not mean the same.
// The end of ctx also ends the reading.
type source func(ctx context.Context, path string) (io.ReadCloser, error)

// openSource takes a folder, or a file, s3, http or https URL.
func openSource(ctx context.Context, location string) (source, error) {
	switch scheme, _, isURL := strings.Cut(location, "://"); {
	case !isURL:
		return openFolder(location)
	case scheme == "http" || scheme == "https":
		base, err := outside.HTTPURL(location)
		if err != nil {
			return nil, err
		}
		return openServer(base), nil
	}
	u, err := objects.Parse(location)
	if err != nil {
		return nil, errors.New("give a folder, s3://BUCKET[/PREFIX] without a password, or an HTTP URL")
	} else if u.Scheme == "file" {
		return openFolder(u.Path)
	}
	return openBucket(ctx, u)
}

func openFolder(dir string) (source, error) {
	if info, err := os.Stat(dir); err != nil {
		return nil, err
	} else if !info.IsDir() {
		return nil, fmt.Errorf("%s is not a folder", dir)
	}
	// A network mount may hang in a call that nothing can end. So each file has a goroutine that can be left behind, and places bounds those.
	places := semaphore.NewWeighted(maxInUse + maxParked)
	return func(ctx context.Context, path string) (io.ReadCloser, error) {
		if err := places.Acquire(ctx, 1); err != nil {
			return nil, err
		}
		from, to := io.Pipe()
		context.AfterFunc(ctx, func() { to.CloseWithError(ctx.Err()) })
		opened := make(chan error, 1)
		go func() {
			defer places.Release(1)
			file, err := openInFolder(dir, path)
			if opened <- err; err == nil {
				defer file.Close()
				_, err = io.Copy(to, file)
				to.CloseWithError(err)
			}
		}()
		select {
		case err := <-opened:
			return from, err
		case <-ctx.Done():
			return nil, ctx.Err()
		}
	}, nil
}

func openInFolder(dir, path string) (*os.File, error) {
	file, err := os.Open(filepath.Join(dir, path))
	if err == nil {
		return file, nil
	}
	if wrong := checkFolder(dir); wrong != nil {
		return nil, errors.New(wrong.Error()) // This is never fs.ErrNotExist, since such a folder says nothing of the mirror's files.
	}
	return nil, err
}

// checkFolder returns an error unless a folder holds a mirror. It may have gone, be an empty mount point, or be a copy without the layout file.
func checkFolder(dir string) error {
	if _, err := os.Stat(filepath.Join(dir, layoutFile)); err == nil {
		return nil
	}
	folder, err := os.Open(dir)
	if err != nil {
		return err
	}
	defer folder.Close()
	isCAR := func(name string) bool { return strings.HasSuffix(strings.TrimSuffix(name, ".gz"), ".car") }
	for {
		names, err := folder.Readdirnames(64)
		if slices.ContainsFunc(names, isCAR) {
			return nil
		} else if errors.Is(err, io.EOF) {
			return fmt.Errorf("%s has neither %s nor a CAR file: mount the mirror, or copy all of it", dir, layoutFile)
		} else if err != nil {
			return err
		}
	}
}

func openBucket(ctx context.Context, u *url.URL) (source, error) {
	bucket, err := objects.OpenBucket(ctx, u)
	if err != nil {
		return nil, err
	}
	return func(ctx context.Context, path string) (io.ReadCloser, error) {
		object, err := bucket.NewReader(ctx, path, nil)
		if err == nil {
			return object, nil
		} else if gcerrors.Code(err) == gcerrors.NotFound && !strings.Contains(err.Error(), "NoSuchBucket") {
			return nil, fs.ErrNotExist
		}
		return nil, err
	}, nil
}

func openServer(base *url.URL) source {
	transport := dial.NewTransport()
	transport.MaxIdleConns, transport.MaxIdleConnsPerHost, transport.MaxResponseHeaderBytes = maxInUse, maxInUse, 64<<10
	transport.Proxy, transport.DisableCompression = nil, true
	// The operator has chosen this host, which may be private. A redirect would let the mirror choose another.
	client := &http.Client{Transport: transport, CheckRedirect: func(*http.Request, []*http.Request) error { return http.ErrUseLastResponse }}
	return func(ctx context.Context, path string) (io.ReadCloser, error) {
		request, err := http.NewRequestWithContext(ctx, http.MethodGet, base.JoinPath(path).String(), nil)
		if err != nil {
			return nil, err
		}
		response, err := client.Do(request)
		if err != nil {
			return nil, err
		} else if response.StatusCode == http.StatusOK {
			return response.Body, nil
		}
		defer response.Body.Close()
		_, _ = io.CopyN(io.Discard, response.Body, 4096) // so that the connection can be used again
		switch response.StatusCode {
		case http.StatusNotFound, http.StatusGone:
			return nil, fs.ErrNotExist
		case http.StatusForbidden:
			return nil, fmt.Errorf("status 403 for %s: %w", path, fs.ErrPermission)
		}
		return nil, fmt.Errorf("status %d for %s", response.StatusCode, path)
	}
}
