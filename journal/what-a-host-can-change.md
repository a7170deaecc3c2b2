# What a host that may only serve can change

**Problem.** `--serve-only` promises that a host cannot speak for its provider. But an advertisement's signature covers only `PreviousID`, `Entries`, `Provider`, the addresses, the metadata and `IsRm`, joined without lengths. The head's signature fixes the rest, and here it is the host's. Testers removed another context, listed the host, and moved the provider to port 40.

| What is open | What a host could do | Now |
|---|---|---|
| The envelope's payload type | Use an extended provider's signature as a removal's | Checked, for all publishers |
| The borders between `PreviousID`, `Entries` and `Provider` | Nothing: CIDs and peer IDs state their own length. | |
| The borders between addresses, and before the metadata | Cut a port, merge two addresses, or spoil the metadata | Taken from the signed bytes |
| Who is on the list of extended providers | Add any key that it holds | A new one waits for `provider accept`. |
| The context ID of an old advertisement | Use a signed removal on any context, or revive content, at any time | That makes a fork, which waits for `provider accept`. |
| The context ID of the newest advertisement | Turn that one removal or addition on another context | Open |
| Whether a list is there, or has all its entries | Drop extended providers | Open |

## Borders

| Option | Outcome |
|---|---|
| Reject an advertisement with a malformed address | It misses a cut that leaves nothing malformed, such as `01` moved into a removal's metadata. It also loses an honest removal that has one bad address. |
| Require metadata to begin with a transport's code | It refuses honest advertisements with other metadata. |
| **Cut the signed bytes again** | Built. An address begins with a host's protocol, and metadata with a byte that no address has. If that gives well-formed fields, they count, and otherwise the host's do. It needs no policy, so workers do it for every advertisement under another's head, without waiting for rules 8. |

A provider that signs a malformed address, or text as metadata, leaves its borders open. So does the border before `/p2p`, with which an address may begin or go on.

## Extended providers and forks

Dropping the entry would leave an honest peer out of answers, without a word. Rejecting the advertisement would lose its content once the next one overtook it. So the chain waits, as it does for other doubts, and the operator asks the provider. A peer that the provider lists already, or that the operator has once accepted for it, needs no second word.

**Cost.** Under a host that may only serve, each new extended provider, each fork and each new chain of a known provider stops the chain until the operator acts. Nothing is lost meanwhile.

## What cannot be closed

The newest advertisement with another context ID, or with a shorter list, is one that the provider could have signed, byte for byte. Only the provider's next signature tells, through `PreviousID`. Waiting for that would never apply a provider's last advertisement. If the provider goes on from its own version, the chain forks, so the operator now hears of the change then.

A rebuild reads whichever branch the host serves. It waits at a fork that the live chain has doubted or skipped, but cannot tell one that the live chain has never been shown. A host can also serve it an old head, as it can withhold anything.

## What a model that did not write the code found

| Script | Fault in the first fix |
|---|---|
| `chains/hosted-addresses-are-joined` | An honest address that began with `/p2p` was joined to the one before, even under the signer's own head. |
| `takeover/accepted-helper-stops-host-again` | The same extended provider needed the operator's word for each context. |
| `takeover/serving-host-passes-new-guards` | A second host could begin anew with an old first advertisement. A fork got in through a list. HTTP's metadata was not known. |
| `takeover/rebuild-follows-made-up-fork` | A rebuild applied the fork at which the live chain waited. |

Each is fixed, with a test in `serveonly_test.go` or `borders_test.go`.
