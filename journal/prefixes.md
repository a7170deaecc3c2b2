# Prefix lookups

## The problem

An operator can tabulate the second hash of everything advertised, so an exact lookup hides nothing from one who tries. A prefix hides a lookup among its bucket, and the bucket has to be read and sent.

## What a bucket costs, and what it buys

Single runs on 2 server cores of a busy machine, with 2.1 million hashes and no ingestion:

| Candidates | Lookups held a second per core | Answer in a batch of 64 | A server that knows popularity guesses right |
|---|---|---|---|
| Exact | 259,000 | | always |
| 1 | 301,000 | 0.3 kB | 78% |
| 16 | 92,000 | 2.4 kB | 43% |
| 256 | 6,250 | 25 kB | 35% |

An earlier run at 256, with the machine's load at 250, held only 2,900. Cost is about 2.7 µs for the lookup and 0.5 µs for each candidate.

The last column is computed for 17 million hashes, of which 1% draw 40% of the lookups by Zipf's law with exponent 1, against a server that names each bucket's most popular hash. We had been working with an estimate of 14% at 256 candidates, and did not get it. With this skew the popular hashes are so far ahead that a larger bucket hardly hides them: 16 times the cost buys 8 points. So the default stays at 16, and the docs say that a prefix protects rare content.

## Sizing the prefix

The client needs the number of distinct keys, and a store counts only entries, dead ones included. Keys are uniform, so a node reads 128 keys from each of five random spots and takes the median density. For an index of 2,100,000 hashes it said 2,122,257. The samples are ordinary lookups, so a node without a lease gets them from its peers.

Every frame carries the estimate, and the client follows it only when it has moved by half. Otherwise nodes that disagree slightly would have it ask for one hash with two prefix lengths.

The estimate is the server's word, and the client cannot check it: a server can pad a bucket with noise. So the only defence is the client's cap. Its default of 32 bits is right for 60 billion hashes, and no defence in a small index. We found no default that suits both.

## Buckets that span shards

Below about a million keys, a prefix is shorter than a slot and a bucket can span shards. The client could split it, but a node has to be able to anyway, for a client with an old map. So only nodes do, and the answer fails unless every part succeeds. The price is that in a tiny index, one lost group takes down lookups for hashes that it did not hold.
