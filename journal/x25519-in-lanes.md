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

A carry that is wrong once in 2^60 inputs passes any fuzzer. So the generator keeps the least and the greatest value of every register, and stops if a sum could overflow, a difference could be negative or a multiplication could drop bits. It also decides where to carry: wherever a result would not fit the place that it is stored in. It refused four deliberate mistakes: too small a multiple of p, too low a bound, too large a factor and a missing carry. Tests call a single step with every limb at its bound, and compare it with `math/big`.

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

## A review by someone else

It covered this package, the key schedule, the spare keys, the keyring, the signing key and the fronts' batches, on a Xeon that runs both codes. It found no bug in them.

| Question | Method | Result |
|---|---|---|
| Can a secret reach a branch or an address in the assembly? | `TestNoBranchOrAddressOfTheAssemblyDependsOnASecret` allows only instructions that move nothing from vectors or masks to general registers or flags. | No |
| Or in the compiled Go around it? | We stepped through `scalarMult` with ptrace, and compared every instruction's address and the registers of its memory operands, for random, all-zero and all-one keys and points. | The traces were identical: 401,863 steps with IFMA, and 734,165 with AVX2. |
| Does the time differ? | Fixed against random keys (zeros, ones) and points (0, 1, 9), in random order, 40,000 batches for each. Welch's t, of the fastest 25, 50 and 90%. | All 24 values were within 2.3, where 4.5 marks a leak. With AVX2, a planted delay of about 0.15 µs gave 7.6. Power and clock frequency were not measured. |
| Does the proof notice bugs? | 20 planted in the generator: biases, bounds, masks, carries, places and frames | The proof refused 15. The tests caught the 4 that kept the bounds and broke the algebra. The last was a tighter bound, which is true. |
| Does it agree with `crypto/ecdh`? | 150,000 keys and points made of long runs of ones and zeros, many of them not canonical. And 5,556 points on the curve and its twist, computed backward from such outputs, of which 554 hit theirs. | Always, in both codes, also in what it rejects |
| Does each code run only where it can? | The disassembly, the source of `x/sys/cpu`, and `GODEBUG=cpu.…=off` | The AVX2 code has no EVEX instruction, and the other needs only AVX-512F and IFMA. Both tests include the operating system's support. |

**A spare key is never used twice in one process:** the pool gives a sender to one goroutine, which removes the key as it takes it. The 20 ms do not wholly protect copies of a running machine. If its snapshot is taken within 20 ms of a lookup, and the copies' wall clocks resume where they stopped, each may seal a different request under one key. The relay could then learn how the two prefixes differ. Such copies also share their TLS keys and counters, so start readers after a clone, not before.
