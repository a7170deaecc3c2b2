# Taking down one hash

An operator with a legal notice could only hide a whole provider. A denial has to obey the reading rule like any change, through copies, repairs, moves and doubt. It must also cost nothing for the lookups that do not meet it.

## Where nodes keep a denial

Only the last was built.

| Option | Verdict |
|---|---|
| A set in each node's memory, sent as a new kind of change | It needs its own files, copying, repair and doubt, and a probe for every key of every bucket. |
| A filter at fronts and gateways | Readers that ask nodes pass it by. |
| Entries of one reserved generation | Nothing removes a single entry, so there is no `allow`. |
| A second kind of entry that allows, with the newest winning | Entries of one generation have no order, and the garbage stays for ever. |
| A generation for each denial | A million more records in every gateway's copy. |
| **An entry without a value, in one generation for each slot** | `allow` replaces that generation with the slot's other denials, about 15 at a million. The store and the replica did not change. |

The scan has already read the entry when it reads the bucket, so masking is a look at each value's length. It comes after the check for doubt, which is how a pending `allow` is noticed: it removes a generation that the scan has met.

The quick path, which copies rows straight into an answer, needed that look too. The simulation catches its absence as a planted shortcut.

## What a reader sees

A new status or flag would fail a released client's whole request, and its empty record makes it ask again. A record of an unknown version fails one key, so that is the marker. Checked with the released `find` and gateway: the denied hash is an error, and its neighbour is found.

The marker is sent whether or not anybody has the content. Sending it only over other entries would hide unused denials from readers of the bucket, but "denied" would then turn into "nobody has it" when the last provider leaves.

Denials count in the estimate of keys. Otherwise a small index with a long list would have thousands of markers in each bucket.

## Lists

- Our reader of lists takes the root of a path, which is right for `find`. For a denial it would take down a whole site for one photo. So a rule for a path is counted and not applied, and a path as an argument is an error.
- Double hashes are of the CID's text, and the index has neither that nor the multihash. They are counted too. A list that has only such rules fails, so that nobody believes it applied.
- By the format, a later `!` rule undoes a denial. It does so within a file. We do not let it undo an earlier order, or somebody else's list could lift a court's.

## Restores

After `--reindex` nodes are empty, so the catalog's background pass sends the denials again. An order that arrives in the middle sends its whole slot. Nothing counts as shown until the pass is over, and `catalog open` waits for that, with `--force` too.

## A million denials

8.4 million hashes on three cached nodes, 8,000 lookups a second with no ingestion, everything on two cores. The list was applied and lifted in turn, three times.

| | None | A million |
|---|---|---|
| Nodes' CPU for a lookup, µs | 71.6, 72.4, 71.9 | 73.3, 70.4, 72.8 |
| Bytes for a lookup | 1,173, 1,213, 1,153 | 1,217, 1,220, 1,226 |
| Candidates | 16.3 | 18.2 |
| p99 in ms, which on two shared cores is noise | 35, 131, 92 | 23, 31, 147 |

`deny` took 27 to 30 s and 0.8 GB, `allow` 22 to 24 s, and `list` 5 s.

One cost surprised us. Every order saves the whole policy for a restore, and that file is then 84 MB. An order for one CID took 10 s, and 6 once the file was buffered. Lookups show it before that.
