# Oblivious HTTP: keys, pins and the relay

**Partly superseded:** no reader halves a bucket any more, see [bounded-buckets](bounded-buckets.md).

## The problem

A prefix hides one lookup among 16, but an operator who can link two lookups of one reader names both ([privacy-lab.md](privacy-lab.md)). Oblivious HTTP removes the link. The encapsulation is in the RFC. What it leaves open is how a thousand nodes come to share a key, and how a reader gets that key without being tagged by it.

## Where the key comes from

| Option | Why not, or why |
|---|---|
| A key file that the operator copies to every node | Rotation means copying to every machine in step, and a cluster of 92966d8 has no gateway until someone does it. |
| The private key in the log | Every catalog member and backup could open lookups. The ingest side has the plaintext table, and must never see one. |
| Derived from the sealing secret | The read side must not get that secret, so the catalog would derive the key, with the same fault. |
| Derived from the node credential alone | Needs no log, but rotation needs new credentials and a restart of everything. |
| **The node credential and a salt in the shard map** | Only the read side has the first, and one log decides the second. |

The salts ride in the shard map because nodes, spares and fronts already follow it, store it and get it after a trimmed log. A map with keys starts with a 0, which no version is, so every map that 92966d8 stored still reads. The first key has no salt, so an upgraded cluster is a gateway with no record in the log. The price is that the first key can never be forgotten.

A rotation is two maps. The first makes nodes accept the key, and the second, proposed once the first is published, makes them offer it. With one map, a reader could get the key from one front and be refused by the next.

A restore with `--reindex` deleted the map with the rest of the catalog's rows. Reading that code showed that it would have brought the unsalted first key back, retired or not, and broken every published pin. It now keeps the old map's row, for its keys only.

## A reader with no pin

`find --relay URL` should work with nothing else. Fetching the key from the index would show it the reader's address and let it hand out a key for each. So the relay serves the key.

The first plan was a cache of a minute in the relay, and another in each reader. That still tags: readers that fetched in different minutes hold different keys at the same time. Refreshing the relay's copy when the index refuses a key is worse, since the index then decides when. The fix was to pass on the copy's remaining life as `max-age`, rounded down, so all readers' copies expire with the relay's. The key in use then depends on the time alone, and the lifetime can be short. At 10 s, a lookup could fail for that long after a retired key or a large load into a small index. At 3 s, such a lookup can wait for the next pin within its timeout, and it does. Our first wait, until the reader's copy expired and one second more, failed under the race detector: the reader counts from before it asked and the relay from a little later, so the reader came back just too early. Taking an unchanged pin with time left as proof that the relay had fetched again failed for the same reason. The reader now polls until 2 s past its copy's end.

The relay can still put in a key of its own. Only a pin stops that.

## Crowded buckets

A direct reader fetches a bucket that is too large in halves, so that no provider can fail another's lookups by grinding keys into it. That conflicts with a pin, since a refusal would then change the prefix length. Asking for both halves gives no bit away, but it lets the index choose which lookups become up to 31 requests on a relay's one share, and ends the simple claim that a pinned reader's requests follow from the pin and the bucket alone. We kept the claim. Such a reader gets an explicit error for that bucket.

## Smaller choices

- **Our own Binary HTTP.** The Go library that we could get puts a user agent inside the request. Encoding ours takes five lines, and the TypeScript client does the same by hand, so that the index cannot tell the two apart. One test vector holds both to it.
- **The relay does not pass on a hang-up.** Otherwise an index could hold one response back, and learn when that reader's connection ends.
- **A relayed client bypasses the router.** The router batches, and learns the index's size, the map and each node's speed from answers. Each of those is a way to tag a reader, so leaving it out was safer than switching each off.
