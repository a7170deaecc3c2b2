package test

import (
	"context"
	"encoding/json"
	"fmt"
	"net/http"
	"os"
	"os/exec"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/gorilla/websocket"

	"github.com/hushdex/hushdex/client"
	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/platform/auth"
	"github.com/hushdex/hushdex/internal/proto/lookup"
	"github.com/hushdex/hushdex/internal/tools/local"
	"github.com/hushdex/hushdex/internal/tools/local/localtest"
)

// BenchmarkSlowFront reports how many of an app's lookups take over 40 ms while one of two fronts stands still again and
// again. Gateways have their streams at the other. Run it with -benchtime 1x, after `npm run build` in js/.
func BenchmarkSlowFront(b *testing.B) {
	const perSecond, seconds, streams = 300, 10, 50
	c := localtest.Start(b, local.Options{Nodes: 3, Fronts: 2, TLS: true})
	p := newProvider(b, "", c.URLs(auth.Ingest)[0])
	hashes, slow, port := p.hashes(100), c.Role(local.Front)[0], reservePorts(b)
	p.add("c", "m", hashes)
	p.publish()

	inGo := func() float64 {
		app := must(client.New(c.URLs(local.Front), client.Options{Transport: &http.Transport{TLSClientConfig: c.TLSConfig()}}))
		defer app.Close()
		must(app.Find(b.Context(), hashes[0]))
		var late atomic.Int64
		var asking sync.WaitGroup
		for i, began := 0, time.Now(); i < perSecond*seconds; i++ {
			due := began.Add(time.Duration(i) * time.Second / perSecond)
			time.Sleep(time.Until(due))
			asking.Go(func() {
				if records, _ := app.Find(b.Context(), hashes[i%len(hashes)]); len(records) != 1 || time.Since(due) > load.Limit {
					late.Add(1)
				}
			})
		}
		asking.Wait()
		return float64(late.Load())
	}
	inNode := func(roots string, urls ...string) func() float64 {
		return func() (late float64) {
			cmd := exec.Command("node", "testdata/late.mjs", string(must(json.Marshal(urls))), hashes[0].B58String(), fmt.Sprint(perSecond), fmt.Sprint(seconds))
			cmd.Env, cmd.Stderr = append(os.Environ(), "NODE_EXTRA_CA_CERTS="+roots), os.Stderr
			check(json.Unmarshal(must(cmd.Output()), &late))
			return late
		}
	}
	apps := map[string]func() float64{"go": inGo, "typescript": inNode(c.CertificateFile(), c.URLs(local.Front)...)}
	slow.Stop()
	for program, file := range shippedBalancers {
		port++
		s := siteBefore(b, port, c, local.Front)
		dialer := websocket.Dialer{TLSClientConfig: s.start(b, program, s.fill(file))}
		for range streams {
			stream, response, err := dialer.Dial("wss://"+s.listen+lookup.StreamPath, nil)
			check(err)
			response.Body.Close()
			defer stream.Close()
			go func() { // or the front would close it
				for stream.WriteMessage(websocket.BinaryMessage, lookup.AppendRequest(lookup.AppendStreamRequest(nil, 0), nil)) == nil {
					time.Sleep(time.Minute)
				}
			}()
		}
		apps[program] = inNode(s.dir+"/find.crt", "https://"+s.listen)
	}
	startAll(b, slow)

	for fault, times := range map[string]struct{ runs, stands time.Duration }{
		"paused": {800 * time.Millisecond, 200 * time.Millisecond}, "starved": {10 * time.Millisecond, 90 * time.Millisecond},
	} {
		for name, countLate := range apps {
			b.Run(fault+"/"+name, func(b *testing.B) {
				ctx, cancel := context.WithCancel(b.Context())
				var faulting sync.WaitGroup
				defer faulting.Wait()
				defer cancel()
				faulting.Go(func() {
					for ctx.Err() == nil {
						time.Sleep(times.runs)
						slow.Freeze()
						time.Sleep(times.stands)
						slow.Thaw()
					}
				})
				b.ReportMetric(100*countLate()/(perSecond*seconds), "%late")
			})
		}
	}
}
