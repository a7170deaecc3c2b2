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
