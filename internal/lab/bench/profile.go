package bench

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"sync"
	"time"
)

// profile takes a CPU profile of each server and of the generator for up to d, if the
// options ask for them. The function that it returns waits until they are written.
func (r *rig) profile(ctx context.Context, d time.Duration) (wait func()) {
	var taking sync.WaitGroup
	save := func(name string, write func(io.Writer) error) {
		taking.Go(func() {
			if err := writeFile(filepath.Join(r.Profiles, name+".pprof"), write); err != nil {
				r.Log.Warn("no profile", "of", name, "error", err)
			}
		})
	}
	if r.Profiles == "" {
		return taking.Wait
	}
	d = min(d, 30*time.Second)
	for name, addr := range r.index.profiles {
		save(name, func(w io.Writer) error {
			return fetch(ctx, w, fmt.Sprintf("http://%s/debug/pprof/profile?seconds=%.0f", addr, d.Seconds()))
		})
	}
	save("generator", func(w io.Writer) error {
		if err := pprof.StartCPUProfile(w); err != nil {
			return err
		}
		defer pprof.StopCPUProfile()
		return sleep(ctx, d)
	})
	save("generator-heap", pprof.WriteHeapProfile)
	return taking.Wait
}

func writeFile(path string, write func(io.Writer) error) error {
	if err := os.MkdirAll(filepath.Dir(path), 0o750); err != nil {
		return err
	}
	f, err := os.Create(path)
	if err != nil {
		return err
	}
	return errors.Join(write(f), f.Close())
}

func fetch(ctx context.Context, w io.Writer, url string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, url, nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("GET %s: %s", url, response.Status)
	}
	_, err = io.Copy(w, response.Body)
	return err
}
