# Classes, and limits that a lookup can serve

**Partly superseded:** classes, by [address-classes](address-classes.md); large buckets, by [bounded-buckets](bounded-buckets.md).

## Classes

A node cuts a provider's contexts for one hash to the newest, and cannot see which protocols that loses. So the ledger numbers each provider's distinct offers from 1 to 16: the set of protocols, and the extended providers with theirs. Addresses and the rest of the metadata are left out, or every Filecoin deal would be a class.

Metadata is opaque to some publishers. Taking its first varint for a protocol would give random metadata a class each, and stop the chain at the seventeenth advertisement. So in metadata that does not parse to its end, only known transports count.

The class rides in the high bits of the provider's number in a record's encoding. Old feeds and stored outcomes then read as unclassed, with no second decoder. Nodes never cut an unclassed context, so the answer is whole while the leader classes old ones, 4,096 to a step. A provider that already had over 16 offers keeps the rest unclassed.

The same pass resends records whose extended providers were denied. Doing that inside the order's own step could have made one change larger than any message.

## Sizes

Rejecting a large record would lose an honest provider's content over its twentieth address. We drop addresses from the end until a set fits, and reject only if one each is too much.

## Crowded buckets

The quota for crowding counts entries in 256 regions, and must allow one popular block in 260,000 contexts. It cannot see 16,400 distinct keys in one bucket. An exact count for each bucket would be the index itself, and a sketch drowns in a large provider's honest keys.

What is cheap is to look at each sorted run: 16 keys that lie 64 times closer than the run's average happen by chance once in 10^21 tries. Runs too short for that are judged together with the provider's last 64 keys.

This stops the plain attack, in one advertisement or many. It does not stop a provider that pads a few chosen keys with random ones in each of thousands of contexts. No bounded state in the catalog can, so the read side also serves a large bucket in parts, and skips hidden providers.
