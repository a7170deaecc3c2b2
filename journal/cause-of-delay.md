# Naming the cause of a chain's delay

## The problem

A provider whose content was not yet listed could get a state and a lag, but no cause. The manual told the operator to read two gauges, and to blame the publisher if neither was high. Those gauges are per worker, so one slow chain among thousands did not show. A provider could see none of it.

## Where the measurement lives

| Option | Cost | Outcome |
|---|---|---|
| In the chain's progress, in the log | A change of cause would need a step, and steps are the write side's limit. It cannot be written while the catalog is the slow part. | Not built |
| In the heartbeat and the roster | 5,000 records, four times a second, to every worker. The lag's history would not fit. | Not built |
| The owner's memory, with other workers proxying over HTTP | A worker's URL may be a load balancer's, or unreachable from inside. | Not built |
| The owner's memory, asked over the mesh | One message and its reply for each question. The command can ask too. History is lost when a chain moves. | Chosen |

A worker knows the owner from its ranking. The command asks all workers, and takes the first that owns the chain.

## How time is attributed

The obvious measure is the time for which a request to the publisher is open. It is wrong, because a worker fetches ahead while it waits for the catalog, and polls a busy head up to 40 times a second. A far publisher would be blamed for every slow commit. So waits for the index are marked too (the catalog, a turn, the throttle, the memory budget), and they win when both are open. Time with neither mark is the worker's own, so the index's.

Marks are two atomic counters. One goroutine samples them every 230 ms. A sample of 5,000 busy chains takes 0.28 ms (`go test ./internal/ingest/delay -bench Sample`), which is 0.12% of a core. A chain's history is 180 numbers.

Sampling alone misses three things, so each has a rule:

- A chain that waits to retry does nothing. The type of the error that ended its round names the cause.
- With slow nodes, steps commit at once and are not acknowledged. The meter keeps the position and the time of the oldest such step.
- A publisher that takes 1.5 s to say that nothing is new ends its round within the 3 s that count as slow, so its cause would come and go with each poll. A mean reply time of 1 s is therefore a cause by itself.

## What the first screenshots showed

I had assumed that the ledger's lag was the one to draw. With 1.5 s added and a backlog of 200, the page had the right cause, but no lag and no chart: a walk tells the ledger little until it ends. With frozen nodes the chart was empty too, since everything was committed. The meter now counts what the walk has found so far, and what is committed and not acknowledged.

## The estimate

It extends the fall of the lag since its recent peak. A rate of applied advertisements would promise an end to a chain that is falling behind. While a walk has not found the backlog's start, nothing says how long that is, so the page gives no estimate.

## The page

- The CID warning cannot go by the codec. Content may be DAG-CBOR or DAG-JSON, and a peer ID that starts with `Qm` is also a valid CID. So only peer IDs that hold a key are sent at once. A link keeps its subject after the `#`, and gets the same warning.
- Lookups are not proxied by the worker, since the ingest side must never see one. The page's policy names the find URLs, and nothing else.
- The policy requires trusted types and allows none, so the browser refuses `innerHTML` even if a later change uses it.
- The bundle is committed, because `go install` runs no Node, and the lint step rebuilds it and compares. The first one was the whole client, 150 kB with eight npm packages in it, and the page could use a relay. But the repository holds no fetched code. So the committed file now leaves out Oblivious HTTP, and the client decodes CIDs itself. A test compares that with multiformats, and the build fails if any package gets in. The package has the whole client as one file.
- The test drives Chromium through its DevTools pipe in about 150 lines, which saved a dependency. `--dump-dom` cannot type, click, or list requests.
