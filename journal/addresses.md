# Whose word counts for a publisher

IPNI signs heads and advertisements, but neither announces nor errors, and a head has no date. A stranger can relay all that a publisher serves, even sooner than the worker asks for it. [The manual](../docs/ingestion.md#trusted-addresses) has the rule.

**Options that failed, on paper.**

- *Trust the address whose head was accepted.* A stranger gets one accepted by relaying it during an outage of a second.
- *Call a block missing only if every address that has served the chain says so.* A stranger who relays one head could then stop `skip-missing` for good, and so would a provider's own dead address.
- *Trust a new address once the old has been down for some time.* That is fine for a fork, which needs a signed head that the index never applied. A skip needs only public data, and outages are long. So a stand-in must bring a new head an hour after its first, which a relay cannot while the publisher is down.
- *Let a provisional branch take things back after an hour and a new head.* A stranger may hold two heads, and `publish` is down between runs.
- *Follow no unvouched fork at all.* That is simpler, but stops every stock HTTP provider that loses its machine.

**What cannot be told apart.** A provider that starts a new chain at a new HTTP address looks exactly like a stranger who replays an earlier chain. So while the old address answers, it is followed only if the key vouches for the new one. Once the old has been silent for 30 s it is followed anyway, or no such provider could move. A stranger who holds a never-applied head has the same chance in any longer outage, and IPNI has no request that only the key's holder could answer. So that branch is [provisional](bugs/fork-in-long-outage.md): it can add, and takes nothing back. No fix is left for the additions: `chains/long-outage-lets-stranger-fork` with `MODE=add` sends what `chains/late-announce-blocks-new-chain` sends, and wants the opposite.

Three more cases are of that kind. In each, two scripts send the same and want opposite answers, so we chose the one that loses nothing.

| What waits, or is trusted | Its twin | The cure |
|---|---|---|
| A new chain at an unvouched address, while the old server answers (`chains/libp2p-move-not-followed` with `CONTROL=1 MODE=newchain`) | `chains/other-address-replaces-chain` | The provider vouches for the address. |
| `skip-missing` at an unvouched address that is not yet home (`chains/unvouched-move-waits-at-missing`) | `ingest/stranger-404-skips-removal` | The same, or `provider skip`, which status names |
| The first address to serve a head is home, even a relay (`chains/first-address-is-trusted`) | Any provider that vouches for nothing | An HTTP address that the key vouches for takes over as soon as it serves the same head, and a libp2p one once the relay lacks a head. |

Nor can a stale copy be told from a provider that has moved and published nothing since. If such an address keeps others from forking, any copy of public data blocks a move for good. If it does not, the stranger with a never-applied head keeps his chance to add until the provider's next advertisement. The second needs more, so we chose that. Such an address is still stored, as a *copy*.

**A wrong guess.** Counting a refused connection only while another publisher answers looked like a one-line change. But a worker knew only of its own publishers' answers, so in a small index a silent provider never expired. It has to ask another worker's.
