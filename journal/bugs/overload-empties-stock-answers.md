# Under heavy overload, go-libipni's reader said "nobody"

**Found by** a model that did not write the code.

**How it showed.** With 16,000 lookups at once on a starved core, some got empty answers (`tools/overload-empties-stock-answers`).

**Cause.** `/metadata` was not shed, but got 429 after 3 s. The reader takes that for a removal.

**Fix.** That request keeps its place in the queue, and is tried again after any refusal that may pass, until its reader leaves or a minute is over. New lookups are still shed at `/encrypted/`, whose errors the reader reports. A server that is not ready [waits only for lookups under way](cut-server-empties-stock-answers.md).

**What is left.** The reader also hides the end of its own timeout, which no server can prevent, and a connection that breaks. In one run of three, on a machine with three times more work than cores, 3 of 144,000 lookups still said "nobody" for that second reason. The server had [three ways to break them](server-ends-sound-connections.md).

**Test.** `TestARequestForMetadataOutwaitsRefusalsThatMayPass`.
