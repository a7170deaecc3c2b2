# Whose word counts for a publisher

IPNI signs heads and advertisements, but neither announces nor errors, and a head has no date. A stranger can relay all that a publisher serves, even sooner than the worker asks for it. [The manual](../docs/ingestion.md#whose-word-counts) has the rule.

**Options that failed, on paper.**

- *Trust the address whose head was accepted.* A stranger gets one accepted by relaying it during an outage of a second.
- *Call a block missing only if every address that has served the chain says so.* A stranger who relays one head could then stop `skip-missing` for good, and so would a provider's own dead address.
- *Trust a new address once the old has been down for some time.* That is fine for a fork, which needs a signed head that the index never applied. A skip needs only public data, and outages are long. So a stand-in must bring a new head an hour after its first, which a relay cannot while the publisher is down.

**What cannot be told apart.** A provider that starts a new chain at a new HTTP address looks exactly like a stranger who replays an earlier chain. So while the old address answers, it is followed only if the key vouches for the new one. Once the old has been silent for 30 s it is followed anyway, or no such provider could move. That leaves a stranger who holds a never-applied head a chance in any longer outage. Likewise the first address to serve an index a head is taken on trust, though blocks are still asked for at all others.

Nor can a stale copy be told from a provider that has moved and published nothing since. If such an address keeps others from forking, any copy of public data blocks a move for good. If it does not, the stranger with a never-applied head keeps his chance until the provider's next advertisement. The second needs more, so that is the one left open (`chains/long-outage-lets-stranger-fork`).

**A wrong guess.** Counting a refused connection only while another publisher answers looked like a one-line change. But a worker knew only of its own publishers' answers, so in a small index a silent provider never expired. It has to ask another worker's.
