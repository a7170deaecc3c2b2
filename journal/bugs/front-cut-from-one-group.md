# A front that was cut off from one group kept its readers

**Found by** a model that did not write the code, by reading it. `record/relay-cut-front` with `MODE=group` reproduces it.

**How it showed.** For as long as the cut lasted, 24 of 708 relayed lookups failed, although the other front reached every node.

**Cause.** One node in reach made a front ready. It cannot tell a cut from a dead group, which must not make every front unready.

**Fix.** When a lookup finds a group silent, the front probes that group's nodes, and after a lease without a reply reports it. The catalog counts only groups that it hears to be serving. It unlists a front if at least half of the fronts miss fewer, and such a front is not ready. So some front always serves, and none gets over twice its load. Status names the front and the group. Probing every group always would have taken a connection from each front to each.

**The first fix had a bug**, found by a model that did not write the code (`record/idle-fronts-outdo-busy-ones`). An idle front has no failures, so it counted as doing better, and a relay's fronts yielded to others that were just as cut off. The catalog passes a reported group on to all fronts, and counts only those whose probes it answers.

**Cost.** Lookups still fail for up to 7 s after the cut. Without the catalog no front yields.

**Test.** `TestAFrontThatIsCutFromOneGroupYieldsOnlyToOneThatIsNot` and `TestAFrontDoesNotYieldToOneThatIsOnlyIdle`, in the simulation.
