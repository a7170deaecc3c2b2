# The compact format

## The problem

In IPNI's format a value is the peer ID and context ID under AES-GCM: 90 bytes for an Ed25519 provider and a 36-byte context ID, even with the nonce stored elsewhere. Three copies of 60 billion entries do not fit the machines at that size. And a prefix lookup carries about 32 values, not one.

## What we built

A value is a 16-byte context secret XOR a hash of the nonce and the content hash. It has no tag. The secret is right if and only if it opens the context's record, whose tag has to be checked anyway.

| Measured on one core of a busy machine | `ipni` | `compact` |
|---|---|---|
| Value | 90 B | 16 B |
| Sealing an entry, second hash included | 1,146 ns, 1,280 B of garbage | 249 ns, none |
| Opening an entry and both its records | 3.8 µs | 3.0 µs |

Most of `ipni`'s cost is expanding a new AES key for every entry. The mask's salt is 8 bytes so that salt, nonce and a SHA-256 multihash fit one block.

| Not built | Why |
|---|---|
| A tag on each value | It doubles the value, and proves nothing that the record's tag does not. |
| An 8-byte secret | Saves 8 of about 29 bytes on disk, but 64 bits can be searched against a record's tag. |
| No value: derive the record's key from the content hash | Each hash then needs its own record, and changing metadata rewrites 50 million of them. |

## Records

A bucket's answer is mostly records, so we kept them small. The provider's ID is in the provider's record, not in each context's, which takes a context with a 36-byte ID and 2 bytes of metadata from 139 to 100 bytes. Both formats share one record layout, and `ipni` adds the stock metadata beside it. That stores its metadata twice, and leaves one way to open a record.

Those 3 µs would be paid for every entry found, so the client remembers opened ones by their sealed bytes and secret. Comparing the secret matters: without that, a server could move an entry to another key, and the client would return a provider that never advertised the hash. A test does just that.

## Can a client be written from the docs?

We wrote a short reader in JavaScript with only WebCrypto, following docs/protocol.md, and it opened both formats' vectors. Its author had also written the Go code, so this shows that the page is right more than that it is clear.
