# Workers came back to a gossip peer up to five minutes after it did

**Found by** a model that did not write the code.

**How it showed.** After an outage of 100 s, an announce 15 s later was lost (`chains/gossip-redial-backs-off`).

**Cause.** Each redial met libp2p's own back-off.

**Fix.** The dial is forced.

**Test.** `TestGossipPeerIsDialedWhateverLibp2psBackOff`.
