# The guards under a memory limit, and a run of the fuzzer

## A real limit

The scripts of the guards watch resident memory and kill the process themselves. Here the kernel did it: every server ran under an `RLIMIT_DATA` of 1 GiB, which counts all private writable memory, touched or not. A control group was not used. The servers size their bounds from the machine or its control group and do not see an rlimit, so they ran with their largest ones. All twelve scripts held in one run each, and so did `MODE=swell` and `MODE=load` of the last two below; no server ran out of memory.

| Script | Peak that it reports |
|---|---|
| `guards/announce-memory-bomb` | 421 MiB, the worker |
| `guards/large-lookups-outlive-their-reader` | 355 MiB, the node |
| `guards/one-chain-fills-workers` | 302 MiB, a worker |
| `ingest/small-block-takes-gigabytes` | 373 MiB, a worker |

The others were the six remaining scripts of `guards/`, `ingest/long-link-unchecked` and `chains/huge-chain-rows-end-members`.

## Fuzzing

Each parser of outside input has a target that defers `fuzzing.Bound`. An input may allocate 16 MiB and 1,000 bytes for each of its own, and take a second of processor time and 20 µs a byte. A panic that the server contains fails the target too, or [containing them](bugs/panic-ends-process.md) would have blinded the fuzzer. Before, only the fetcher's five targets bounded allocation, and none time. The bounded decoders, advertised addresses, an indexer's list, gossip, pins and sealed requests had no target.

Each ran for a minute on one shared core, and none found anything. The numbers are inputs tried.

| Package | Targets |
|---|---|
| `address` | `AdvertisedAddress` 338,527 |
| `client` | `LyingServer` 28,127; `Protocols` 101,466 |
| `fetch` | `Advertisement` 23,288; `Announce` 175,803; `Chunk` 141,716; `Gossip` 128,564; `HAMT` 110,460; `Head` 60,206 |
| `front` | `MeshRequest` 476; `ParseSecondHash` 196,456 |
| `gateway` | `Answer` 337,440 |
| `hashlist` | `Read` 150,168; `ReadDenylist` 67,694 |
| `importer` | `List` 102,262 |
| `lookup` | `Bucket` 756,741; `Frame` 897,455; `Request` 884,247; `StreamFrame` 984,883; `StreamRequest` 979,064 |
| `ohttp` | `Decoders` 478,082 |
| `outside` | `Decoders` 84,205 |
| `publish` | `ReadCAR` 69,849 |
| `records` | `Respond` 426,754; `Update` 323,913 |
| `seal` | `Open` 291,917 |
| `web` | `HTTP1` 53,065; `HTTP2` 4,540; `Stream` 41,774 |

That is little for those that start a server for each input. The fuzzer's inputs also stay small, so it would miss a quadratic cost that shows only at a megabyte. The scripts above, and the tests of each limit, cover that.
