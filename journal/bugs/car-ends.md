# `publish` took a part of a CAR stream for the whole

Found by a model that did not write the code.

**How it showed.** Of two joined CARv2 only the first was published, and a cut CARv1 passed if zeros followed (`publish/joined-carv2-loses-second`, `padded-car-skips-dag-check`).

**Cause.** Nothing was read behind a CARv2's index, and padding ended the reading before the DAG was checked.

**Fix.** Only zeros may follow a CAR, and the DAG is checked however the blocks end. A Filecoin piece that holds a part of a DAG under a real root needs `--partial`.

**Test.** `TestJoinedCARsAreRefused`, `TestPartsOfADAG`.
