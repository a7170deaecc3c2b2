# Suspected bugs that have no script

Most come from reading the code, and none is in CI. Those with a script are [the known issues](../README.md#known-issues).

## Lost content or wrong answers

- `reset --forget`, `--delete-after` and a reset after a fork still read a chain anew, so the present policy judges it.
- The committed pieces of a skipped advertisement do not come back after a reset.
- A lagging mirror can apply advertisements that its provider's chain skipped.
- On an open index, `catalog open` does not know a publisher that first announced after the last saved orders.
- Two `publish` folders of earlier releases that share a key and a URL answer each other's index.
- `publish --replace` empties a context if the index was stuck at its old content, and the operator then skips the new.
- A copy of a `publish` folder can adopt the advertisement of a run that was killed before it moved the head.
- A chain that 92966d8's reindex had not read again can follow a replayed head.
- The chain generator's world 72001 (`SEED=72 F=multi,ext,bad,reset,replay,flaky,fork,deny,faults`) once lacked a context.

## Waits and errors

- The generator's world 51011 (`SEED=51 F=multi,mirror,ext,bad,reset,replay,flaky,deny,quota,move`) once stayed `unfollowed`.
- A chain that waits for an earlier publisher has its announces refused.
- `publish` knows that a chain is stuck at a quota by the wording of its `Reason`.
- The lab's `crowded-hash` and `group-minority` have each failed on cold nodes, and `remove` at the standard size. No cause is known.
- A flood of cold repeats can stall acknowledgements for 45 s.
