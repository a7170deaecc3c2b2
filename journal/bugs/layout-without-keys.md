# A client whose first layout had no key estimate failed every lookup while one group was down

Found by a model that did not write the code.

- **Showed:** A node that was catching up served a layout with no keys. With its group down, new clients failed every lookup, in 10 runs of 40.
- **Cause:** Without an estimate a client asks for 0 bits, always of the first shard's group. If that is down, no frame brings one, and the client ignored those of later layouts. The node, for its part, asked one group for an estimate for ever, even a dead one.
- **Fix:** A client without an estimate takes it from the layout that it fetches after a failure. A server that has given out a layout without one tries another group each second.
- **Cost:** None. Lookups still fail, with an error, for the second or two that this takes.
- **Tests:** `TestALaterLayoutGivesTheEstimateThatTheFirstLacked`, `TestAServerThatGaveALayoutWithoutAnEstimateAsksOtherGroups`. The first runs had no script, and were not repeated.
