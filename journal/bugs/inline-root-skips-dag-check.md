# A cut CAR with an inlined root was taken for whole

Found by a model that did not write the code.

**How it showed.** `publish --replace` exited with 0, and withdrew the blocks that were cut off (`publish/inline-root-skips-dag-check`).

**Cause.** The check ignored identity CIDs, and so the links inside them, at the root or deeper.

**Fix.** Those links are followed. An inlined block of over 4 KiB that can have links must be in the file, or the CAR needs `--partial`.

**Test.** `TestLinksInsideAnInlinedBlockAreChecked`.
