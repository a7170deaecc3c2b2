# Faults on separate machines

## The problem

Killing a process leaves its unsynced writes in the page cache, and every process on one machine shares a clock and a disk. So neither the lab's scenarios nor the simulation, whose disk is our own model, can show that our syncs are in the right places on a real kernel.

## The run

Commit 6e54469, format `compact`, on eleven one-core virtual machines with 4 GiB, in three zones: three catalog members (`--log-retention 16`), six nodes, one worker, and one for

```sh
hushdex-lab run --find URL,URL,URL --ingest URL --listen 0.0.0.0:7500 --advertise HOST \
    --hashes 1000000 --ingest-rate 10000 --rate 2000 --duration 400s
```

We wanted a second worker, and its machine did not start. A power cut here drops the writes that were not synced and closes no connection.

| Second | Fault |
|---|---|
| 12 | One node loses power for 5 s |
| 30 | Every server loses power for 6 s |
| 55, 70, 85 | Each member in turn is cut off for 8 s. By luck each was the leader at the time. |
| 100, 115 | For 10 s a node cannot send to the catalog; then another cannot hear it |
| 132 | A zone, with the leader, is cut off for 15 s |
| 155 | A node is frozen for 10 s |
| 172 | Every server's clock jumps by 5 to 60 hours, half of them backward, and jumps back after 12 s |
| 192, 218, 245 | For 20 s each: one node's disk is capped at 10 operations a second; every member's at 20; every node's at 20 and 2 MiB/s |
| 275, 305 | For 20 s each: every node's disk is full; every member's is |
| 338 | A zone, with the leader and the only worker, loses power for 8 s |
| 360 | Another zone, with the next leader, loses power and returns after 4 s with empty disks, behind the trimmed log |

## The result

One run, and it was the first.

| | |
|---|---|
| Lookups | 800,000, and 4,835 more over every advertisement at the end. None was wrong. |
| Refused | 12,834, which is 6.4 s of lookups. Only the seven seconds in which everything was off had over 1% refused. |
| Acknowledgement | Median 0.24 s, p99 12.7 s. 3,998,560 of 4,000,016 hashes were acknowledged when the stream stopped, and the rest before the final lookups. |
| At the end | Every process was ready, and none had stopped by itself. |

## What it does not show

Latency. The one core that served 420 providers, sent the lookups and checked them was at 100%, and one-second p99 ran from 5 to 287 ms with no clear tie to the faults: it was 70 to 135 ms before the first. We had guessed that one core would do for 2,000 lookups a second, and forgot the providers.

The rates are an eighth of the standard stream and a small share of what the nodes can answer.
