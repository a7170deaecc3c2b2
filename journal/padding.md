# Padding that follows the index

## The problem

A relay can ask for every bucket, so a response's size tells it which buckets a lookup may be for. The plan was to pad answers that name records to 2 KiB times a power of four, and whole ones to 16 KiB. That was chosen before small contexts, whose records come whole in every answer.

## Measuring it

`bench privacy` now loads uploads, and asks a real cluster for every bucket in both protocols. We took those sizes for three indexes of 2^20 hashes and some uploads:

| Uploads' share of the hashes | Candidates | Named: median, p95, p99, p99.9 in bytes | Whole |
|---|---|---|---|
| 0.6% | 15.9 | 944, 1,641, 2,014, 2,528 | 6,425, 12,056, 15,079, 19,117 |
| 14% | 18.3 | 1,223, 2,022, 2,414, 2,957 | 7,203, 12,884, 15,931, 19,860 |
| 49% | 15.4 | 1,373, 2,244, 2,660, 3,199 | 5,643, 10,176, 12,678, 15,800 |

**One run says little.** Paddings that left 19%, 8% and 3% of the buckets larger all gave the relay the same 1.75 points over a blind guess, and one that left 0.85% gave it 0.04. The relay gains the popularity of the hottest hash of each further size, so a run shows only where the five hottest happened to fall. We therefore placed the hot hashes at random 4,000 times, with the popularity that they have among 2^24.

Each cell has the mean padded bytes, the relay's mean gain in points, and how often it gained over half a point.

| Named answers | 0.6% uploads | 14% | 49% |
|---|---|---|---|
| 2 KiB times a power of four, as planned | 2,099; 0.15; 7% | 2,329; 0.44; 31% | 2,641; 0.64; 53% |
| 1.5 KiB, twice that, 16 KiB | 1,655; 0.59; 47% | | |
| 2 KiB, likewise | **2,065; 0.15; 7%** | 2,141; 0.42; 30% | 2,245; 0.66; 55% |
| 2.5 KiB | 2,562; 0.02; 0.7% | 2,574; 0.10; 4.5% | 2,599; 0.21; 12% |
| 3 KiB | 3,072; 0.00; 0.1% | **3,073; 0.02; 0.5%** | **3,077; 0.05; 1.6%** |
| 4 KiB | 4,096; 0.00; 0% | 4,096; 0.00; 0% | 4,096; 0.00; 0% |

| Whole answers | 0.6% uploads | 14% | 49% |
|---|---|---|---|
| 16 KiB | **16,621; 0.10; 4.7%** | 16,761; 0.13; 6.4% | **16,415; 0.02; 0.7%** |
| 24 KiB | 24,576; 0.00; 0% | **24,577; 0.00; 0%** | 24,576; 0.00; 0% |

Bold is what the rule below chooses for those percentiles. With 14% uploads, 16 KiB was one of the unlucky cases, and gave the relay 1.1 points.

## Options

| Option | Why not, or why |
|---|---|
| A fixed 2 KiB | It fails half of the time once half of the hashes are uploads. |
| A fixed 4 KiB | It doubles the bytes of an index with few uploads, and still fails once the index has outgrown a pin. |
| The operator sets it | A wrong setting shows nowhere. |
| From the sizes of readers' answers | The relay sends those requests, and could shrink the padding by asking for small buckets. |
| **From random buckets that the front looks up itself** | 1,024 every 10 s while it gets sealed requests, which is under a hundredth of a core. |

A sample's 99th percentile rests on ten buckets, and would cross a step at random. The 99th is 1.19 to 1.25 times the 95th in all six distributions, so the rule takes the 95th times 1.2, rounded up to 2, 3, 4, 6, 8 KiB and so on. Whole answers have 1.3. Each front keeps to the same secret buckets, so its size changes only when the index does.

## What it costs, and what is left

- At 2 KiB the relay gains over half a point in about one index of 14. 2.5 KiB would make that one in 140, but a lookup would take 2.75 kB, where 2.3 was the aim.
- Records that changed in the last 10 s come whole, and count in the sample. An index just past a step pays up to half more.
- A provider that enlarges over a twentieth of the buckets raises everyone's padding, to 64 KiB at most.
- The lab's popularity does not depend on how many providers a hash has. Where it does, the relay gains more.
