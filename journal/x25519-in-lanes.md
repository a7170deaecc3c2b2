# X25519 in lanes

## The problem

Every relayed request has its own key, because [sharing one links a reader's lookups](sealed-streams.md). In a profile of ab2859b0, X25519 took 40 µs of a lookup in a front and the rest of HPKE 17, where a whole direct lookup takes about 60. One exchange cannot get much faster, but a front always has several waiting, and a vector unit can run one ladder in each lane.

## The options

µs for each exchange in a full batch, three runs in turn:

| | A busy Xeon with IFMA | A quiet EPYC without |
|---|---|---|
| `crypto/ecdh` | 72, 88, 88 | 51, 57, 83 |
| CIRCL, as in ab2859b0 | 54, 57, 60 | |
| A prototype with eight lanes, which carried after every operation | 12.7, 12.7, 12.7 | |
| **Eight lanes, AVX-512 IFMA** | 10.1, 10.1, 11.4 | |
| **Four lanes, AVX2** | 22 and 25, at a time when `crypto/ecdh` took 48 and 54 | 17, 17, 33 |

The eight lanes gain on the prototype in three ways. A product that is only added is not carried. A column takes its high halves first and is doubled once. And the swap chooses only what is squared, since the ladder's addition is symmetric. A step has 380 multiplications, which Intel runs on one port, so about 97,000 cycles a batch is the floor there, or 4 µs each.

**Our wrong guess was that `crypto/ecdh` would do for all other processors** (e8bbd6e2). With it, a front's cryptography took 94 to 103 µs against the release's 89 to 93, and a reader's sealing 158 to 187 against 120 to 127. The first EPYC that we measured on had no IFMA, and held 24,800 lookups a second on six cores, no more than the release. So 11b95d35 added AVX2. The two share the ladder, the inversion and the encoding. On other processors a reader's sealing is still two runs of `crypto/ecdh`, and we have not measured one.

A lone exchange uses `crypto/ecdh`, since a batch costs one or two of those however empty it is. So on x86 an almost idle front pays about a tenth more than it did.

## Proving the bounds

A carry that is wrong once in 2^60 inputs passes any fuzzer. So the generator keeps the least and the greatest value of every register, and stops if a sum could overflow, a difference could be negative or a multiplication could drop bits. It also decides where to carry: wherever a result would not fit the place that it is stored in. It refused four deliberate mistakes: too small a multiple of p, too low a bound, too large a factor and a missing carry. Tests call a single step with every limb at its bound, and compare it with `math/big`. We have not measured the code's timing for leaks: it is constant by construction only.

## The rest of HPKE

[We once declined](relayed-cost.md) to write the key schedule out, for 3 to 7%. Now there was no choice, since `crypto/hpke` cannot take an exchange that was done beforehand. It is seven HMACs, shared by both ends, and tests check each end against `crypto/hpke`. A lookup's allocations fell from 143 to 10.

| µs on the busy Xeon, three runs | ab2859b0 | Eight lanes |
|---|---|---|
| A front's cryptography, alone, with 16 KiB of padding | 89, 91, 93 | 97, 103, 107, before lone ones used `crypto/ecdh` |
| The same in full batches, with 2 KiB | | 20, 20, 21 |
| A reader's sealing | 120, 125, 127 | 26, 26, 28 |

What is left is 44 blocks of SHA-256, about 4 µs, and two AES key schedules. Keeping HMAC's padded keys would save 8 of the blocks, and was not built.

## Filling the lanes

The prototype cut each message of a stream into eights, which left POSTs out. And whichever workers took the other seven requests slept until the first had finished. Now the process has one batch that is filling, and a worker that finds its request's batch under way leaves the request to the worker that runs it. Nothing waits to fill a batch, so it adds no delay that could mark a request.

A reader needs two lanes for each request, and its requests seldom come together. So it makes the next few keys ahead. They depend on no lookup. They expire after 20 ms by the wall clock, because two machines that resume from one snapshot would otherwise seal different requests under the same key and nonce.
