# A publisher on a narrow link never got through

**Found by** a model that did not write the code (`chains/narrow-uplink-never-gets-through`).

**How it showed.** At 512 kbit/s, four large advertisements were never acknowledged. Separately, an idle connection that had gone dead cost 275 s.

**Cause.** Four downloads shared the link and timed out together, in every round, and other workers' probes added to them. A retry after silence took the next idle connection, which was dead too.

**Fix.** After such a time-out a chain downloads one advertisement at a time, and doubles that with each block that comes within 5 s. A retry after silence opens a new connection. The cost is that another worker takes over a slow download only after 5 minutes.

**Tests.** `TestANarrowLinkGetsOneBlockAtATime`, `TestARetryAfterSilenceUsesANewConnection`.
