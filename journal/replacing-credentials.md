# Replacing credentials without an outage

## The problem

Old and new credentials did not talk, so every process had to restart together. That refused lookups for 11 s. It also broke every pin, since the Oblivious HTTP keys are derived from the node's private key.

## How many restarts

| Option | Verdict |
|---|---|
| The usual three: trust both, present the new, drop the old | Not built. Among 1,000 nodes each pass is work, and a skipped one cuts processes off. |
| Keep the authority's key, and revoke single certificates | Not built. Existing clusters have no such key, and it would be a new thing to steal. |
| Hold both sets, and choose for each connection | Built. It takes two restarts. |

TLS tells a client which authorities the server accepts, so later sets have a random serial number in their authority's name. Go does not tell a server the same of its client. So the client lists its sets among its ALPN protocols. That also gives the leader, to which every process connects, a list of who trusts what, with no new message. Status shows it, and `credentials retire` checks it.

## Files

A subfolder for each set would make retiring a deletion, and `cp -r` or `scp -r` deletes nothing: the old set would silently stay trusted. So the same three files hold all sets, and retiring rewrites `ca.pem`.

## Pins

| Option | Verdict |
|---|---|
| The new set inherits the old secret for good | Not built. It needs no new format, but a thief of the old credential who later sees one shard map would have every later key. |
| Derive each key from both sets while they overlap | Not built. At some moment fronts must switch the key that they offer, and they restart at different times. |
| Each key in the shard map names its set, and retired private keys stay in `key.pem` | Built. `key rotate` already moves all fronts to a new key together. |

A new key takes the oldest set that the leader trusts, since every process that can reach the leader has that one or a later folder that contains it.
