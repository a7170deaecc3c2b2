# A reader could leave a relay for good

**Found by** a model that did not write the code, from reading.

**How it showed.** In a test that races the two, a relay stayed down after 491 probes.

**Cause.** A probe marked its relay as up, and then itself as ended. A refusal in between marked the relay as down, and started no probe, since one seemed to be running.

**Fix.** A probe looks again once it has ended. That costs nothing.

**Test.** `TestARelayThatIsAvoidedJustAsItsProbeEndsIsProbedAgain`.
