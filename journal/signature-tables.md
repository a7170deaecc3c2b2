# Checking signatures with the library's points

## The problem

[Small tables for every busy key](bounded-steps.md) came with 97 lines of our own point arithmetic (1190fcfb). That code decided whose content may change. So was it right, and what did it gain over the points of filippo.io/edwards25519?

## Was it right?

Yes, as far as a review and these tests can show (6cefd02a). Each compares a verdict with that of crypto/ed25519, or a multiple with the library's.

- Every pair of 48 odd encodings as key and R. They are the points of small order and every y that is not reduced, with both signs.
- Keys and R with every part of small order, and S plus multiples of the group's order.
- Every value of every byte of a scalar, in both tables, for a point of mixed order.
- Keys that are shared between goroutines and forgotten meanwhile.
- A fuzzer that makes real signatures and then changes them: 31,000 inputs for that code, and 279,000 for today's.

Its tables took 33 MiB at their bound, where a comment said 30.

Today's code passes the same tests, and one that reads every entry of both tables with both signs. We planted six bugs in it, and the tests found each. They included accepting an R or S that is not canonical, and multiplying by the cofactor.

## Options

The times are from `BenchmarkVerify`, three times in turn on one core of a busy machine. The last column is from the cluster runs below. It divides the time in signatures by the time in requests, whose code is the same in all, and so takes out most of the noise.

| | Commit | Additions, doublings | A key's table | µs for a check | In a worker |
|---|---|---|---|---|---|
| Signed digits, our own points | 1190fcfb | 92, 28 | 7.5 KiB | 39, 38, 34 | 0.63, 0.60, 0.53 |
| Signed digits, the library's | 9c22d9b0 | 92, 28 | 10 KiB | 48, 45, 31 | 0.72, 0.70, 0.72 |
| **A signed comb, the library's** | 17c480d2 | 67, 22 | 10 KiB | 37, 34, 29 | 0.59, 0.57, 0.57 |

By CPU time, with 64 and 2,048 keys in turn, our own points saved 6 to 12 µs a check in six runs, and mostly 7. That is about 3% of an upload, which is too little for such code. The comb wins it back by doing less: the key and the base point share their doublings.

A comb needs an odd scalar. The usual cure is to add the group's order, which gives another point if the key has a part of small order. So an even scalar is raised by one, and the point is subtracted at the end.

It costs 42 MiB at the bound of 4,096 keys. The base point's table shrank from 480 KiB to 320.

## What an upload costs

**Half is missed, and no gain over ab2859b0 stands out from the noise.** These are `bench uploads --quick --only many --uploads 120000` under `perf record`, in turn, on 3 cores of a busy machine and a memory disk. No answer was wrong.

| | µs for each upload | Divided by the time in requests |
|---|---|---|
| ab2859b0 | 387, 464, 289 | 6.0, 6.2, 6.0 |
| 4f868a42 | 414, 447, 409 | 5.9, 5.8, 5.7 |
| 9c22d9b0 | 349, 411, 351 | 6.1, 5.9, 6.1 |
| 17c480d2 | 527, 271, 410 | 5.9, 5.9, 5.7 |

The same program varies by a factor of two with the machine's load. The last column suggests a gain of about 4%. So the larger gain of the two runs in [bounded-steps](bounded-steps.md) was most likely noise.

The profile is flat. These are µs of the 384 that were sampled in one run at 9c22d9b0:

| Part | µs | Why it stays |
|---|---|---|
| Requests | 61 | System calls take 16, and net/http's writing and parsing about 10. The rest is timers, contexts, headers and hashing, at about 3 or less each. |
| Signatures | 39 | The comb takes off a fifth. A batch would accept signatures that go-libipni rejects. |
| The rest of the workers | 71 | Nothing in it stands out. |
| Three members' ledgers | 76 | Sealing is 12. Fewer rows need new rules. |
| Their memtables and flushes | 30 | The same |
| Their collectors | 18 | Below |
| The rest of the catalog | 46 | Queries, the log and the mesh |
| Three nodes | 43 | Not examined |

## Not done

| | Why not |
|---|---|
| Letting small heaps grow more, as nodes do | With `GOGC=400`, in one run, collection fell from 28 µs to 10, and page faults rose by 5. It took 560 MiB more. A bound on that garbage would leave no gain for a large heap, so it would mostly help this short benchmark. |
| A second, larger table for the busiest keys | It would save an estimated 2% of an upload, and needs a rule for which keys get one. |
| Fewer objects in the applier's `recentRows` | The catalog's collector took 6% of it at ab2859b0, and takes 10% now. We suspect the row that is kept for each deleted mark, but did not test that. It is at most 2% of an upload. |
