# No simple rule stops any number of colluding providers

Thirteen providers that each search for 80,000 hashes of one bucket [fail its default lookups](bounded-buckets.md#what-is-left): the markers of a million withheld keys fill a frame. We looked for one rule that holds for any number, and built none. This is reasoning, and nothing was measured.

Three things grow with the number of providers: the markers, the entries that a node reads (7 ms for each provider at its limit), and the records that every answer must keep.

| Rule | Why not |
|---|---|
| Leave out the markers past some number | A key without one reads as "nobody has it". That is a wrong answer, where today's is an error. |
| One marker that makes every absent key an error | Released clients take it for a key of its own, and so give that wrong answer. New ones would fail each honest lookup of absent content in the bucket. The node still reads every entry. |
| Ask again, more narrowly, for the wanted key | It tells the index which candidate that is. |
| A lower limit for each provider | It only raises the 13. The ledger's sample of one in 4,096 sees nothing under 65,000 entries, and an honest block has 26,000. |
| One limit for all providers of a bucket | Every large honest provider has a hash there sooner or later, so the colluders would stop all their chains. Dropping that hash alone would leave a provider out of an answer. |
| Nodes hide providers that crowd a bucket | That is again "nobody has it", and an outcome would depend on who had looked. |

The nearest thing to a cure has two parts. A sample across providers finds a full bucket. From then on the ledger counts each provider's distinct keys there exactly, and stops one that adds more than chance explains.
With 64 keys each, the 10,000 publishers of an open index stay under a million. But it needs a new version of the rules, a row for each key of a full bucket, and a check of every run against a list that the colluders lengthen at will.

It would also bound only the keys. Let each provider list one hash in 80,000 contexts, which needs a single search and looks like a popular block. The reading then takes 7 ms for each of them, whenever one has changed it.
To bound that, a node would have to find a provider's newest context of a class without reading the rest, and [classes change after entries are written](bounded-buckets.md#work-a-lower-limit-and-a-memo).

So the limit stands, and the manual states it. An index with an allow list needs 13 of its own providers to conspire. Status names them, and denying them cures the bucket.

## What an attempt on real processes showed

In an index of 128 hashes, [one provider was enough](bugs/small-index-bucket-filled.md), since prefixes stayed short. With that mended, a million keys make prefixes at least 8 bits long.

The ledger refuses keys that lie 64 times closer than the rest of their step. So large steps need so many other keys that the prefix grows past the bucket. That leaves steps with at most 15 such keys in 64: some 70,000 advertisements, whose other keys are then removed, after a search of at least 270 million hashes. At 60 billion hashes the search is 4 × 10^15. This is reasoning, and no script does it within a minute. `TestThirteenProvidersAreExpectedToFailABucket` puts the keys into a node directly, and shows the error.
