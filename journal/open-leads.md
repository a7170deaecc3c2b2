# Suspected bugs that have no script

Most come from reading the code, and none is in CI. Those with a script are [the known issues](../README.md#known-issues).

## Waits and errors

- The lab's `group-minority` once failed on cold nodes beside a busy disk, and `remove` at the standard size under nice 10. Neither has repeated.
