# What a first use of the docs found

**Partly superseded:** the growing wait, by [untidy-publishers](untidy-publishers.md).

The README and docs were followed as written, on loopback, before the source was read. The code was then compared with go-libipni and with what real publishers do. The operators' procedures worked, and most stumbles were unclear messages. A client written in JavaScript from the protocol page alone opened both test vectors, and live answers in both formats, at the first try. Two findings needed a design choice.

## "Acknowledged", and nobody has it

Ed25519 signatures are deterministic, and an advertisement holds no time. So add a context, remove it, lose the chain's folder, and add it again under the same key: the new advertisement is the first one, byte for byte. The index rightly ignores a head that it has applied, and reported it as acknowledged. `hushdex publish` exited with 0 while lookups were empty. A container with a mounted key and no volume would do this on every run.

| Option | Why not |
|---|---|
| Apply an old head again | Anyone could replay an old signed head and undo a removal. |
| Ask the index first, and append again if it knows the advertisement | Wrong whenever the index cannot be reached just then. |
| Start each chain with a removal of a random context | Misses a folder restored from a backup. Before every advertisement, it doubles the chain. |
| A random entry or metadata | Readers see it, or equal content no longer shares its chunks. |
| **A nonce in an unknown protobuf field of the signature's envelope** | Chosen. It means nothing to an indexer, and go-libipni verifies the result. |

Only the last was built. Other publishers can still repeat themselves in this way.

## Ten seconds is too short for real publishers

The fetcher gave a publisher 10 s to start an answer, which is go-libipni's default. Every test publisher answers at once, so nothing showed. But storetheindex raised its own limit to 3 minutes, because a provider may build all of an advertisement's entries when the first chunk is asked for ([pull request 2324](https://github.com/ipni/storetheindex/pull/2324)). Such a chain could have waited for ever, with no flag to help it.

A long fixed wait would make each dead address cost minutes. So the wait for a block triples with each time-out at that address, up to 270 s. Heads keep 10 s, and each round starts with one. The price is up to 130 s of failed tries (10 + 30 + 90) before the slowest publisher's first chunk, again after each restart of its worker.
