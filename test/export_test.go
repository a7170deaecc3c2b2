package test

import (
	"bytes"
	"encoding/json"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/multiformats/go-multihash"

	"github.com/hushdex/hushdex/internal/export"
	"github.com/hushdex/hushdex/internal/index"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/seal"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// keysInSlots is keysInBases for the first part that anyone can have the exporter read from the nodes.
func keysInSlots(t *testing.T, c *local.Cluster) map[index.Key]int {
	t.Helper()
	var series export.Series
	file := must(os.ReadFile(filepath.Join(c.ExportDir(), export.SeriesName(1))))
	must(export.Open(export.Signer(file), export.SeriesName(1), file, &series))
	request, counts := export.SlotsRequest{Series: series.ID, Last: index.Slots - 1}, map[index.Key]int{}
	localtest.Eventually(t, func() error {
		url, body := c.URLs(local.Export)[0]+export.SlotsPath, bytes.NewReader(must(json.Marshal(request)))
		r, err := http.DefaultClient.Do(must(http.NewRequestWithContext(t.Context(), http.MethodPost, url, body)))
		check(err)
		defer r.Body.Close()
		if file = must(io.ReadAll(r.Body)); r.StatusCode != http.StatusOK {
			return fmt.Errorf("%s: %s", r.Status, file)
		}
		return nil
	})
	countKeys(counts, request.Name(), file)
	return counts
}

func TestAnExporterGivesNoEntryOfADeniedProviderHoweverItsContextsChange(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	succeed(t, "catalog", "small-contexts", "64", "--dir", c.Dir)
	ingest := c.URLs(auth.Ingest)[0]
	good, bad := newProvider(t, "good", ingest), newProvider(t, "bad", ingest)
	kept, large, small := good.hashes(100), bad.hashes(100), bad.hashes(2)
	good.add("c", "m", kept)
	bad.add("large", "m", large)
	bad.add("small", "m", small)
	good.publish()
	bad.publish()
	awaitBase(t, c)
	expect := func(when string) {
		t.Helper()
		counts := keysInSlots(t, c)
		exported := func(hash multihash.Multihash) bool { return counts[seal.ContentHash(hash).Second().Key()] > 0 }
		if slices.ContainsFunc(slices.Concat(large, small), exported) || len(slices.DeleteFunc(slices.Clone(kept), exported)) > 0 {
			t.Errorf("%s, the exporter gives %d keys, and should give %d", when, len(counts), len(kept))
		}
	}

	succeed(t, "provider", "deny", bad.id.String(), "--dir", c.Dir)
	expect("just after the denial")
	for _, limit := range []string{"0", "128", "0"} {
		succeed(t, "catalog", "small-contexts", limit, "--dir", c.Dir)
		for converting := true; converting; expect("with a limit of " + limit) {
			converting = strings.Contains(hushdex(t, "catalog", "small-contexts", "--dir", c.Dir).stdout, "Converting")
		}
	}
}

func TestOnlyAPublicIndexsExporterGivesAnyoneItsMetrics(t *testing.T) {
	t.Parallel()
	c := localtest.Start(t, local.Options{Nodes: 3, Exporters: 1})
	await := func(want int) {
		t.Helper()
		localtest.Eventually(t, func() error {
			request := must(http.NewRequestWithContext(t.Context(), http.MethodGet, c.URLs(local.Export)[0]+"/metrics", nil))
			request.Header.Set("X-Forwarded-For", "192.0.2.1")
			r, err := http.DefaultClient.Do(request)
			check(err)
			if r.Body.Close(); r.StatusCode != want {
				return fmt.Errorf("a stranger's request for the metrics gives %s", r.Status)
			}
			return nil
		})
	}
	await(http.StatusOK)
	succeed(t, "reader", "keyless", "refuse", "--dir", c.Dir)
	await(http.StatusForbidden)
	awaitPage(t, c.Role(local.Export)[0], "/metrics", http.StatusOK, "hushdex_export_lag_seconds")
}
