# After `catalog open --force`, a second publisher's chain that turns up late is applied after its provider's later changes, and can revive or remove content

Found by a model that did not write the code.

**Cause.** The provider has been judged by then, so no doubt about the order holds it. In 949f21bb that took an announce (`MODE=announce`). Since [a returning worker tells an open index](bug-returning-worker-keeps-removal-to-itself.md), its return is enough (also `MODE=loss`). That fix stays, since its bug needed only one publisher.

**Open.** No fix has been tried. `operator/returning-worker-revives-removed` shows it, and is expected to fail.
