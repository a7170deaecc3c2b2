# Fronts, or HAProxy routing by the shard map

An app's lookup that lands on any node is forwarded, and handled three times. Fronts are one cure. The other needs no new role: the app puts its prefix's first byte in a header, and HAProxy sends the request straight to the group that owns it. That tells the balancer nothing that the body does not. 7d7496d has it, as `hushdex-lab bench lookup-apps --fronts 0 --balancer`.

HAProxy 2.6 got its cheapest configuration: it ended TLS, spoke plain HTTP to the nodes on reused connections, and had no checks or retries. The nodes' counters showed that nothing was forwarded. The fronts spoke TLS on both sides.

## Runs

`--quick --idle --apps 8000 --duration 10s`: 2 million hashes in 41,000 contexts, 16 candidates, 7.4 kB an answer, no ingestion. All 12 nodes, the catalog, the workers and the two fronts or HAProxy shared **one core**, and the apps had another. Other work had the rest of the machine at a load of 20 to 50, so no run held a p99 of 40 ms, and the costs are far above those of a quiet machine. Only the order and the split mean anything. The ways ran in turn, three times. No answer was wrong.

| Offered a second | Way | Server µs for each lookup offered | Of that: front or HAProxy; nodes | Answered within 40 ms |
|---|---|---|---|---|
| 3,000 | Two fronts | **219, 315, 332** | 120, 158, 166; 74, 115, 110 | 99%, 94%, 72% |
| | HAProxy | 323, 444, 448 | 114, 150, 156; 177, 236, 240 | 64%, 1%, 1% |
| | Neither: to any node | 317, 332, 287 | all in the nodes | 95%, 71%, 96% |
| 6,000 | Two fronts | **145, 166, 153** | 83, 92, 87; 50, 55, 51 | 97%, 74%, 93% |
| | HAProxy | 230, 250, 248 | 94, 125, 101; 120, 100, 130 | under 1% |

HAProxy's runs that are late had filled the core, so they understate its cost. Two earlier runs of it, which filled it less, took 259 µs at 3,000 and 243 at 4,000. Fronts had taken 206 and 170 at those rates a few minutes before.

## Why fronts

- **HAProxy costs as much as a front, and saves the nodes nothing.** The guess was that a proxy in C would be far cheaper than ours. It was about 5% cheaper at 3,000 and dearer at 6,000. Each lookup is still a request of its own to a node, which must wake for it, join the records and write 7 kB, which HAProxy then reads. Behind a front a node spends half as much, and less as the rate rises, since lookups share messages.
- **It did not beat having nothing,** which was a surprise. Nodes now forward in batches and without records, and that is cheaper than a second HTTP exchange.
- **It does not refuse.** Past the core's capacity its queue grew to seconds and everything was late. Fronts refused some and kept most of the rest in time.
- It would also need its configuration rewritten at each change of the map, a header in every client, and two bytes past 256 shards. A relayed lookup is sealed, so it has no byte to show.

The header is gone. [A plain balancer](balancers.md) before fronts still works, and adds about a front's cost.
