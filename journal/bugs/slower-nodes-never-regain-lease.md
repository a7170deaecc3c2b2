# Slow or distant nodes got no lease for as long as advertisements kept coming

Found by a model that did not write the code.

- **Showed:** `catalog/slower-nodes-never-regain-lease`. After a restart or a short pause, nodes that were under a second behind were never ready again. If they were a whole group, its lookups failed and nothing was acknowledged.
- **Cause:** A lease needs all that is visible. Rounds do not wait for a node without one, and start every 125 ms. A node that took longer than that was always a round late.
- **Fix:** The leader remembers when recent rounds opened. If a complete node without a lease has reached one within the time for which a round would wait for it, the next round opens only once it has caught up. That wait is at most twice the node's lag and 0.5 s, and is not repeated for 10 s.
- **Cost:** One short delay of acknowledgements. Rounds then go at that node's pace, as they did before it lost its lease.
- **Test:** `TestAFarNodeRegainsItsLeaseThoughRoundsNeverPause`.
