# Suspected bugs that have no script

Most come from reading the code, and none is in CI. Those with a script are [the known issues](../README.md#known-issues).

## Waits and errors

- The lab's `crowded-hash` and `group-minority` have each failed on cold nodes, and `remove` at the standard size. No cause is known.
- A flood of cold repeats can stall acknowledgements for 45 s.
