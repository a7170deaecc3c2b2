# Checking every answer, at a million a second, without clocks

**Problem.** The promises are about order: nothing acknowledged is missing, and nobody sees advertisement N+1 without N,
across readers and shards. The scale test has 2 billion hashes, readers on other machines than providers, and loads that
leave about a microsecond for each check.

## The model: ranges, not hashes

A hash is a number, and an advertisement is up to four ranges of numbers and a shuffle. The whole future is planned at the
start from the seed, so the model never changes and needs no lock. The ends of all ranges cut the numbers into stretches
with one history each; a lookup is a binary search for its stretch.

Measured on 4 cores of an AMD EPYC, three runs each:

| | |
|---|---|
| Plan and model for 2 billion hashes and an hour of stream (34,919 advertisements, 90,059 stretches) | 173 to 261 ms, 24 MiB |
| One check of the standard mix at 50 million hashes | 343 to 454 ns |
| Making and hashing a DAG-JSON chunk: go-ipld-prime; our encoder | 1,089 to 1,239; 110 to 121 ns a hash |
| The same for DAG-CBOR | 342 to 471; 40 to 50 ns a hash |

Every chunk is made twice, once for its CID and once to serve it, so the library would have cost about 1.6 cores per million
hashes a second. A test requires our bytes to equal the library's. Advertisements do use the library, and are kept once
signed: signing again at each fetch would have put the lab's time into the measured walk of a long chain.

The price of planning ahead is that a stream has an end, which a run has to choose.

## The rule: one stage for each provider

A general linearizability search is exponential in the worst case, and not needed: each chain has one writer and a known
order, so the index's state for one provider is one number. A stage counts half advertisements, since a large one may show
in part. An answer must fit one stage between a floor and a ceiling, and the earliest stage that fits is the new floor.

- **The floor is the one from when the lookup began.** Copying 420 floors for each lookup would cost more than the check.
  Instead a lookup reads one counter that rises only when some floor does, and each floor keeps its older values.
- **The ceiling looked needless, and is not.** An index cannot invent a future advertisement. But without a ceiling, a lost
  entry passes whenever the plan removes its context at some later time.
- **Across machines** floors and ceilings travel as messages. A late floor only makes a check weaker. A late ceiling
  would make it wrong, so a reader asks again before it blames an answer.

The test's reference is an index of plain maps that shares none of this reasoning. Each kind of fault is planted in it.

## Left out

An entry that shows and then vanishes while its own advertisement is half applied went unseen, since catching it takes memory for each key. [It is caught now](bugs/checker-blind-spots.md).
