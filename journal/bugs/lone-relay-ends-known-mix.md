# A reader forgot a mix of indexes when one of its two relays stopped

**Superseded** by [one index for life](../one-index-for-life.md).

**Found by** a model that did not write the code.

**How it showed.** A gateway had reported that its two relays led to different indexes. When the right one stopped, it answered from the wrong index (`clients/lone-relay-ends-known-mix`).

**Cause.** [Half of the relays may overrule a dead one](slow-relay-hides-second-index.md), so that readers follow a reindex. Only empty answers needed over half.

**Fix.** Both clients remember that two relays gave different clusters at once, which a reindex behind a dead relay never shows. Ending such a mix takes over half.

**Cost.** If the wrong relay of two is stopped for good, its readers fail until they are restarted.

**Since then,** [every answer needs over half](unheard-relays-give-other-providers.md), so the memory of a mix is gone.

**Tests.** "half cannot end a mix" in `client/testdata/relays.json`, which both clients run.
