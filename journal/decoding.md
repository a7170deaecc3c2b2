# Decoding what publishers send

**Problem.** The target for ingestion is a fifth of the peer's 22 CPU seconds for a million hashes: 4.4 µs a hash, for
everything, with three copies. go-libipni's decoder alone took 1 to 2.6 µs of that, in 8 to 16 allocations a hash.

## Options

1. **The library** (555ea0a, the baseline).
2. **A full decoder of our own.** Not built. It would have to match the library on white space, escapes, padding,
   duplicate keys and long-form lengths, and any mismatch would refuse a block that other indexers take.
3. **A scanner for the one spelling that encoders write, with the library behind it** (60aa429, kept). The scanner
   cannot refuse anything, so the only claim to test is that what it accepts, the library reads the same way.

`go test ./internal/ingest/publisher -run XXX -bench .`, one run on 4 cores of a shared AMD EPYC:

| | DAG-JSON | DAG-CBOR |
|---|---|---|
| Chunk of 16,384, library | 2,564 ns a hash | 982 |
| The same, scanner | 102 | 22 |
| Allocations for the chunk: library; scanner | 262,223; 10 | 131,146; 9 |
| Checking its CID | 46 | 26 |
| Fetch, check and scan over loopback, server included | 200 | 99 |
| Advertisement: library; scanner | 33 µs; 3.8 µs | 23 µs; 1.7 µs |
| The same with its peer ID and addresses parsed | 8.0 µs | 5.3 µs |
| Verifying its signature | 61 µs | 64 µs |

So 100,000 advertisements cost about 7 CPU seconds, nine tenths of it Ed25519. That is why `Verify` is apart from
fetching: the walk is serial, and signatures need not be. Batch verification was not tried. It accepts a slightly
different set of signatures than single verification does, and the walk's round trips cost more anyway
([fetching](fetching.md)).

Agreement is tested on generated blocks, on every truncation and deletion and 18 one-byte edits at each place in real
ones, and on every kind of value in every field. Under three minutes of fuzzing each (995,000 chunks, 815,000 advertisements)
found no difference. The one allowed difference is our limits.

## What reading the libraries turned up

- **A long link is a CPU bomb.** DAG-JSON links may be base58, whose decoding is quadratic, and the libraries do not
  bound the text. An announce is unsigned and may be 1 MiB. So a link or peer ID over 512 characters is refused before
  any library sees it, also behind an escaped `"\/"`.
- **Go's base64 skips line breaks,** which JSON forbids in a string. The scanner checks the decoded length.
- **`VerifySignature` does not say whose key signed an extended provider.** We read it from the envelope.
- **A block that fails the schema can still name its predecessor.** It is decoded again without a schema, so that one
  bad advertisement is rejected and the older ones are not lost.
- **go-car reports a clean end** for a file cut just after a block's length. A test that cut a CAR file at every byte
  of its last block found it, and `hushdex publish` now counts the bytes.

## HAMT cursors

A cursor is stored in the catalog with each step. The stack of links still to visit could take tens of kilobytes, so
the cursor holds only the child taken at each level, and a resumed reader fetches that path again.
