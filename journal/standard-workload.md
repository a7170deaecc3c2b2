# A workload that looks like the real one

## The problem

The first benchmarks had 750 contexts and four batching clients without TLS. A bucket's entries then share a few records that stay in the processor's cache, and every message carries hundreds of lookups. The real system has a million contexts, dozens of gateways and thousands of apps. The figure of 58,000 lookups a second per core said little about it.

## A million contexts and full-size advertisements at once

A million contexts in 134 million entries hold 130 entries each. But the stream must have advertisements of up to a million hashes, nine in ten of them repeats, and only a context that large can be repeated at that size.

| Option | Why not |
|---|---|
| A million tiny contexts beside the old 750 large ones, as `bench contexts` had | At 64 million hashes nearly all entries would be in the large ones. |
| Repeat the small contexts | The stream would be 600 advertisements a second with no bursts, and bursts are what hurt lookups. |
| **Seven eighths of the hashes in small contexts, one eighth in about 110 of full size** | Chosen. By arithmetic, about one entry in 150 shares its record with another of its bucket. |

The cost is that the stream repeats the same 17 million entries, about every four minutes. A cache of recent repeats would look better here than it is. Hash 0 was in a quarter of all contexts, which would now be 250,000, so it is in half a percent.

Worlds without `--contexts` are unchanged bit for bit, because the fault scenarios and the demo's stored folders depend on them.

## Smaller decisions

- **The stream plays on between runs.** Each run used to start it anew, which releases an advertisement at once: a 5 s probe could get 12 s of hashes. Whether 95% were acknowledged is now read from what is overdue at a run's end.
- **Bookmarks.** Finding the index's place in a chain meant signing the chain again, now a million signatures. A folder keeps each chain's last CID, and a run starts from there.
- **Bytes are read from `/proc/self/io`,** less what the providers sent and received. So the gateways keep the client's own transport, and background traffic cannot be missed.
- **An app makes a lookup when it connects.** Our first apps connected and waited. The server closes a connection after 10 s without a first request, and 12% of a slow run's lookups failed for that.
- **`no-catalog` had to aim.** Freezing a node to hold a round open, and then killing the members, gave no refusal at all: nodes doubt nothing until they have prepared. That would have been a perfect score for a missed moment. The followers now die while the node is frozen, so the leader prepares and proposes what cannot commit. All lookups of the changed hashes were then refused, and the result reports that share. At full size fixed pauses still missed the moment twice in three, and gave 0.1%. So the benchmark waits for the round, and tries again with another provider if nothing was refused.
- **The lab's own garbage collector.** At 600,000 lookups a second the lab used 14 of its 26 cores and still sent 4% of them over 40 ms late. Its heap had 10.4 million objects for the workload and the checker, which took 1.36 s of CPU to mark. In slabs and tables without pointers they are 278,000 and take 0.16 s. Afterwards, at 1,050,000 a second (half of them refused), 4% were late, on a host that stole 0.6 cores. We did not repeat the run at 600,000, so marking is the likely cause and not a proven one.

## Where 92966d8 stands

One search each on a machine of its own (32 cores of an AMD EPYC: 6 for servers, 26 for the lab), with 2^26 hashes in 1,009,500 contexts, TLS, and runs of 20 s. No answer was wrong.

| | Held a second per core | p99, ms | Server µs a lookup | Bytes a lookup | Candidates | Stolen cores |
|---|---|---|---|---|---|---|
| `lookup`: 32 gateways, 3 nodes | 17,900 | 31 | 51 | 6,780 | 16.0 | 0.02 |
| `lookup-apps`: 10,000 apps, 12 nodes, no fronts | 4,470 | 34 | 216 | 7,470 | 15.9 | 0.003 |

Gateways held 23,700 for 5 s and failed at 21,200 over 20 s. The last two runs of that search, at 19,500 and 18,700, had 0.7 and 14 cores stolen, so the edge may be a tenth higher.

`stream` took 0.79 cores: catalog 0.40, nodes 0.28 and workers 0.12. That was on the same folder five minutes after its load had settled. An earlier run had shown 2.7 cores a minute after a load. `size` was 30.7 bytes an entry, records included.
