# In overload, a request could outlast its reader's timeout with neither an answer nor a refusal

**Found** by the `overload` benchmark ([profiles](../read-path-profiles.md#overload)), and again by `guards/flood-through-front`.

**How it showed.** With slow nodes, a POST of 1,024 lookups ended after 6 s. Clients give up after 5.

**Cause.** Each step of a request had 3 s of its own: the wait for a core, for the disk, for a node, and every wait for room in the connection's window. That was meant for a reader who is slow to take its answers. But a window is as full when the answers are slow to come.

**Fix.** All steps together have 4.5 s. Time in which answers wait for the reader is added, and it begins again after a large answer, since those are made in turn. At first any such wait made it begin again, until a model that did not write the code saw requests of 8 s.

A refusal within 100 ms, which the benchmark also aims at, is a matter of speed and is still missed.

**Test.** `TestARequestThatNodesServeSlowlyEndsWithinAReadersTimeout`, `TestARequestIsGivenTheTimeThatItsReaderTakesAndNoMore`.
