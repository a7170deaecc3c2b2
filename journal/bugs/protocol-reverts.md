# A run without `--protocol` could undo a context's last protocol

Found by a model that did not write the code.

**How it showed.** From a restored folder, or from a run that overlapped the change (`publish/protocol-silently-reverts`).

**Cause.** The metadata was read before the input, outside the lock, and from the folder alone.

**Fix.** It is chosen under the lock. Once the index has acknowledged the context's last advertisement, the index's metadata counts. A restored folder that cannot reach the index still uses its own.

**Test.** `TestAnOlderFolderKeepsTheProtocol`, `TestASlowRunKeepsAProtocolThatWasSetMeanwhile`.
