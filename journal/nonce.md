# The nonce

## The problem

Nine in ten ingested hashes are repeats, so sealing the same entry twice must give the same bytes. That rules out random nonces. The first sketch of this system derived the nonce from the context ID.

An entry's key depends only on the content hash. Context IDs are chosen by providers, and are often a piece's CID or empty, so two providers that hold the same content are likely to share one. They would then seal different plaintexts under one GCM key and nonce. The XOR of the two values is the XOR of the two peer IDs, and the pair gives away the authentication key. In format `compact` the two secrets would share a pad.

## Options

| Nonce | Bytes for each entry | |
|---|---|---|
| From the context ID | 0 | Repeats under one key, as above. |
| go-libipni's: a hash of the plaintext and the content hash | 12 | Safe, and differs for every entry, so it must be stored with each. That is 720 GB a copy for every 60 billion entries, and one more SHA-256 for each. |
| A plain hash of provider and context ID | 0 | Safe, but anyone can compute it from public advertisements, so it would label each sealed record with its provider. |
| **A keyed hash of provider and context ID** | 0 | Stored once, in the context's record. |

We read go-libipni's `dhash` before relying on this: its reader takes the nonce from the first 12 bytes and never derives it again. So a node can put the context's nonce in front of a stored value, and the stock reader opens it.

The key and the nonce now fix the plaintext, so a repeated pair only ever repeats the same bytes. The two IDs are length-prefixed in the hash, so moving a byte from one to the other changes it.

## Records

A record's key is fixed while its plaintext changes, so its nonce is a keyed hash of the secret, the header and the plaintext. An unchanged record seals to the same bytes and makes no new version. The price is that a node sees a record return to an earlier value.

The entry nonce sits outside the record's box, because a reader needs it before it has the secret. The box's tag covers it.

## Evidence

`internal/seal` tests that the nonce depends on each of its inputs and not on the metadata, that two providers with one context ID share no pad, that every flipped bit of a value or record is an error, and that go-libipni opens what we seal.
