# A copy stayed with an exporter that refused

Found by a model that did not write the code.

- **Showed:** `clients/copy-stays-with-refusing-exporter`, in both modes.
- **Cause:** It kept its connections, so a balancer never chose again.
- **Fix:** It closes them after any failed request for a head.
- **Tests:** `TestAHeadThatFailsIsNextAskedForOnANewConnection`.
