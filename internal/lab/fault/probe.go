package fault

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"strconv"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
)

const (
	catalog, ingest, node, front = auth.Catalog, auth.Ingest, auth.Node, local.Front

	logFirst    = "hushdex_catalog_log_first"
	storeBytes  = "hushdex_node_disk_bytes"
	corruptions = "hushdex_node_corruptions_total"
	copiedBytes = "hushdex_node_copied_bytes_total"
	heapBytes   = "go_memstats_sys_bytes"

	// quickRefusal is how long a refusal may take once the fault is older than a lease.
	quickRefusal = 2 * time.Second
)

// probes keeps no connection to a process that may be killed.
var probes = &http.Client{Timeout: 2 * quickRefusal, Transport: &http.Transport{DisableKeepAlives: true}}

func send(ctx context.Context, method, url string, body []byte) (status int, header http.Header, reply []byte, err error) {
	request, err := http.NewRequestWithContext(ctx, method, url, bytes.NewReader(body))
	if err != nil {
		return 0, nil, nil, err
	}
	request.Header.Set("Content-Type", lookup.ContentType)
	response, err := probes.Do(request)
	if err != nil {
		return 0, nil, nil, err
	}
	defer response.Body.Close()
	reply, err = io.ReadAll(response.Body)
	return response.StatusCode, response.Header, reply, err
}

// metric returns the value of one of p's metrics without labels.
func (t *trial) metric(ctx context.Context, p *local.Process, name string) (float64, error) {
	_, _, page, err := send(ctx, http.MethodGet, p.URL+"/metrics", nil)
	if err != nil {
		return 0, err
	}
	for line := range strings.Lines(string(page)) {
		if value, found := strings.CutPrefix(line, name+" "); found {
			return strconv.ParseFloat(strings.TrimSpace(value), 64)
		}
	}
	return 0, fmt.Errorf("%s has no metric %s", p.Name, name)
}

// metricPasses is met once a metric is above a bar.
func (t *trial) metricPasses(p *local.Process, name string, bar float64) func(context.Context) error {
	return func(ctx context.Context) error {
		value, err := t.metric(ctx, p, name)
		if err == nil && value <= bar {
			err = fmt.Errorf("%s of %s is %g, not above %g", name, p.Name, value, bar)
		}
		return err
	}
}

// expectRefusals looks up keys from all over the key space through p. Some must get a
// quick 503 that says when to try again. The rest must be answered, if some may be.
func (t *trial) expectRefusals(p *local.Process, someAnswered bool) {
	const keys = 32
	refused, slowest := 0, time.Duration(0)
	for i := 0; i < keys && t.ctx.Err() == nil; i++ {
		query := lookup.Query{Bits: index.KeyBits}
		binary.BigEndian.PutUint16(query.Key[:], uint16(i*index.Slots/keys))
		began := time.Now()
		status, header, _, err := send(t.ctx, http.MethodPost, p.URL+lookup.LookupPath, lookup.AppendRequest(nil, []lookup.Query{query}))
		t.must(err)
		if status == http.StatusServiceUnavailable && header.Get("Retry-After") != "" {
			refused, slowest = refused+1, max(slowest, time.Since(began))
		} else if status != http.StatusOK {
			t.fail(fmt.Errorf("%s answered with status %d and Retry-After %q", p.Name, status, header.Get("Retry-After")))
		}
	}
	result := fmt.Sprintf("%s refused %d of %d lookups, the slowest after %v", p.Name, refused, keys, slowest)
	t.note("%s", result)
	if refused == 0 || someAnswered == (refused == keys) || slowest > quickRefusal {
		t.fail(errors.New(result))
	}
}

// frozen returns nil once every thread of p has stopped.
func frozen(p *local.Process) error {
	threads, err := filepath.Glob(fmt.Sprintf("/proc/%d/task/*/status", p.PID()))
	for _, thread := range threads {
		if status, _ := os.ReadFile(thread); !bytes.Contains(status, []byte("State:\tT")) {
			return fmt.Errorf("%s still runs", p.Name)
		}
	}
	return err
}
