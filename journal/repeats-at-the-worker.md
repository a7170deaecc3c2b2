# Repeats at the worker, exactly

**Problem.** [The prototype](repeats.md) of dropping repeats at the worker won every column, and was left out because it could lose entries after a reset, a restore or a removal through a second publisher.
Without it, [a cold flood](cold-repeats.md) missed the 2% bound on growth.

**Kept: a file of keys for each large context, whose records the ledger vouches for by a stamp.** Nodes still probe what gets through.

## The race

Three nodes and two workers on three cores, `--hashes 4194304 --contexts 1000`, which is 8.4 million repeats. The machine's other cores were overloaded. No answer was wrong.
"In memory" is c42c429, with `HUSHDEX_FILTER_REPEATS=1`. "Streaming" is 9c02f59. Ranges are over three runs without the filter and two with it; the rest are single runs.

| | Probe at the nodes | Filter, in memory | Filter, streaming |
|---|---|---|---|
| `repeats`: µs a repeat, workers + catalog + nodes | 3.2 to 4.0 | 0.62 + 0.36 + 0.06 = 1.0 | 1.26 to 1.31 |
| Repeats a second | 0.73 to 0.89 million | 2.7 million | 2.3 to 2.5 million |
| Bytes written for a repeat | 87 | 2.2 | 2.2 |
| `repeats-cold`: peak growth | 31% | 0.002% | 0.002% |
| Repeats a second | 183,000 | 2.1 million | 1.8 million |
| Bytes written for a repeat | 1,278 | 2.5 | 2.3 |
| `ingest`: CPU seconds for a million new hashes | 3.21 | 3.17 | |
| Bytes written for a new hash | 391 | 415 | |
| `stream`, twice the hashes: cores | 0.46 and 0.48 | 0.28 | 0.28 |
| Slowest acknowledgement | 1.1 and 1.2 s | 0.40 s | 0.38 s |
| Workers' memory, as the lab reports it | 118 and 122 MiB | 205 MiB | 118 MiB |
| `lookup-cold` at 10,000 a second: disk requests; pages for a lookup | 1.05; 4.3 | 1.01; 1.4 | |
| Its p99 in the worst 10 s | 22 ms | 16 ms | |
| **Disk: all workers; each of three nodes** | 0; 231 MiB | 98; 231 MiB | 98; 231 MiB |

The in-memory runs were earlier, when the same probing took 3.2 and not 3.8 to 4.0, so the two filters' speeds cannot be told apart. The cold runs cap only the nodes' cache: the keys may have stayed cached.
The price is 14% more disk in all, 1.4 TB at 120 billion entries. It is optional, since files give way when the disk fills.

The lab's default of a million contexts makes most contexts smaller than the 256 entries that get a file, so there `repeats` and `repeats-cold` mostly still measure the nodes. Its stream repeats only contexts of full size.

## What makes it exact

| Considered | |
|---|---|
| Trust the keys for as long as only this follower's steps have moved the chain | It needs nothing new in the log. But every restart and every order loses all keys, and the average entry comes again only every three weeks. |
| Name the generation in the step | A catalog that is restored or rolled back uses the number again, or has the generation without its last entries. |
| **Stamp the context with the step's token, and name the stamp** | Tokens are never used twice, and whatever takes entries away takes the stamp with it. Nothing has to know of resets, restores or second publishers. |

Files need no sync for the same reason: a record past the stamp is ignored, and a file that does not reach it is started afresh.

## Why streaming

The first version loaded and sorted a context's keys, by arithmetic about 220 MB for a context of four million, in each of 16 turns. The second indexes the step, and reads the file past it, a record at a time.
That reads a context once for each step, so it gives up when the file is over 128 times the run, and a file stops at about five million keys. A larger context is filtered in part.
