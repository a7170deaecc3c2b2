# Suspected bugs that have no script

Most come from reading the code, and none is in CI. Those with a script are [the known issues](../README.md#known-issues).

## Lost content or wrong answers

- Two `publish` folders of earlier releases that share a key and a URL answer each other's index.
- `publish --replace` empties a context if the index was stuck at its old content, and the operator then skips the new.
- A copy of a `publish` folder can adopt the advertisement of a run that was killed before it moved the head.

## Waits and errors

- `publish` knows that a chain is stuck at a quota by the wording of its `Reason`.
- The lab's `crowded-hash` and `group-minority` have each failed on cold nodes, and `remove` at the standard size. No cause is known.
- A flood of cold repeats can stall acknowledgements for 45 s.
