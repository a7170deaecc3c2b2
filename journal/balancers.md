# A rolling restart behind a balancer

The operations page said that a bare `proxy_pass` was enough. Following its own upgrade steps behind one failed 39% of lookups with 502.

The test puts four balancers before one cluster at once (nginx and HAProxy, before six nodes and before two fronts), with four readers each, half on HTTP/2. It stops each server the moment that the last is ready, and at the end brings a front back with an empty disk. The Go client repeats failed requests, which would hide most of this, so the test watches its transport and fails on the first status that is not 200 or 429. A run has 5,000 to 8,000 lookups for each balancer.

Each setting was then taken out again, one run each:

| Without | nginx | HAProxy |
|---|---|---|
| Each server listed again, as a backup that is never marked down | 502 before fronts: both had failed within `fail_timeout`, so it tried neither | Passed |
| Repeating a request that was already sent | 502 | 503 |
| Repeating after a 503 | 503 | 503 |

The guess was that HAProxy would need the backups too. It does not, since one good check (within 0.5 s) brings a server back before two bad ones (0.5 to 1 s) take the next away, so they were dropped. Free nginx has no checks. `max_fails=0` alone would avoid the second list, but then every request sent to a dead machine waits for the connect timeout, for as long as it is dead.

Counting 503 as a failure has a cost in nginx: while one group is down every server returns some, and all get marked down. The backups then take all the traffic, so the other groups' lookups go on.

## A slow front

One of two fronts stood still for 200 ms of each second (*paused*), or for 90 ms of each 100 (*starved*, as under a quota of a tenth of a core). An app made 300 lookups a second for 10 s. Cells are the percent that took over 40 ms, in one run of `BenchmarkSlowFront` on a busy machine. The rows "before" shared their cores with other work, beside which the new balancer files gave 3 to 15.

| App | Paused | Starved |
|---|---|---|
| The Go client, given both URLs. It needed no change. | 0 | 0 |
| The TypeScript client, given both and starting at the slow one: before | 26 | 89 |
| Now | 1.4 | 0 |
| The same, given nginx's URL: before | 32 | 93 |
| Now | 0.4 | 3.4 |
| The same with HAProxy: before | 40 | 92 |
| Now | 0.4 | 3.6 |

**The balancers counted streams with requests.** Both choose the server with the fewest connections, which should avoid one that stands still. But after a restart the other front has all the gateways' streams, so the slow one got every request. Streams now have a server list of their own. One request is still caught by each stop, since that is how a balancer learns of it. So the starved front still delays ten lookups a second, and more as more are under way at once.

We did not let a slow front fail `/ready`. If all fronts were near their limits, each that recovered would get the whole load, and fail again.

**The TypeScript client left a URL only after a second's silence.** Moving at every late answer would have spent lookups on dead or distant URLs, and made a handshake at each hiccup of a mobile link. So it first sends a request with no lookups, and moves only if that is over twice as quick. The first version held a URL's slowest answer against it for a minute. One stall of the client's own could then keep the app at the paused front, and runs on a busy machine had 4 and 9% late. It now goes by the median of the last five seconds' slowest answers.
