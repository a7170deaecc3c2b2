# With one group down, go-libipni's reader said "nobody" for other groups' content

**Found by** a model that did not write the code.

**How it showed.** With one group of two dead, a quarter of all lookups gave an empty answer and no error (`tools/dead-group-empties-stock-answers`).

**Cause.** `/encrypted/` is routed by the content's key, and `/metadata` by the context's alias. The reader reports only the first request's errors.

**Fix.** `/encrypted/` answers 503 for a hash that has providers while the catalog says that any group is down, or the front cannot reach one. A node cannot tell where a small context's alias lies, so it cannot refuse less.

**Cost.** While a group is down, that reader gets errors for all content that has providers. "Nobody" and takedowns are still answered, and other readers are not affected. Every node has the large contexts, so their lookups could be spared, if `/metadata` were also routed around the dead group. That is not built.

**What is left.** The catalog needs a few seconds to learn that a group is down. A node that is itself cut off from another group does not probe it, as a front does.

**Test.** `TestAStockLookupThatFindsProvidersFailsWhileAnyGroupIsDown`.
