# Leads about nodes, and tests whose limits were restored

## Three benchmarks that had failed on a full disk

[They had run](fourth-figures.md#six-clusters-on-one-disk) beside five other clusters. These are single runs with `--quick --rate 8000`, on five cores of which the servers had two. The same lab drove both builds. The machine has 32 cores and was never quiet, and tests shared the five during the last three runs.

| | 633bfa65 | Load average | f9691e9 | Load average |
|---|---|---|---|---|
| `pause` | 0 refused | 51 | 0 refused | 39 |
| `replay` | 44.0 s | 47 | 43.5 s | 88 |
| `far-uploads` | 17.8 s | 119 | 31.6 s, not finished | 99 |

No run refused a lookup or gave a wrong answer, so the refusals did not repeat. The runs are too small and too noisy to say whether the targets are met at the standard size.

## A node whose syncs take 1.95 s

It stays unready while advertisements keep coming, and that is as designed. A round waits 2 s for a node that its group can do without, and this one needs about that long. Status names its disk within 3 s. With syncs of 1.5 s it was ready after 10 s. With all three nodes at 1.95 s, at least one served in each of the first 20 seconds.

## An overloaded front

In one run of `guards/overloaded-front-answers-late`, 8,000 apps at a one-core front got a million refusals in 25 s. Each was a 429, none took over 4.5 s, and no connection failed. Only 1.5% of the requests were answered.

## Limits

- **The model of publication** has three steps again. Other nodes can only make the catalog wait, so one node is enough: 561,228 states and no error, while each of the six shortcuts fails. Two nodes are still checked with two steps.
- **The lab's resets and `reindex`** have 60 s in all again, from the end of the faults. Run in a row at the default size, the slowest reset took 32 s and the reindex 41. A reindex after many more scenarios has more to fetch, and was not tried.
- **The raised priority** ends within 3 s again.
