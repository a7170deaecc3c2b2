# A stray did not count as its target's content

Found by a model that did not write the code.

**How it showed.** In four ways, once [strays were kept](stray-takes-acknowledged-addition.md) (`publish/stray-cases`, `publish/stray-target-cannot-be-removed`).

| Symptom | Cause | Fix |
|---|---|---|
| An addition without `--protocol` turned the content from HTTP to Bitswap, and `--remove` was refused. | An emptied target counted as absent. | Its stray gives the metadata. |
| `--replace` needed quota for three copies. | The stray went last. | It goes with the second stage. |
| A `--remove` that timed out left the stray listed. | Only memory knew of the withdrawal. | The command saves the stray's removal with the target's. |

**Tests.** `TestAStrayStandsForItsEmptiedTarget`, `TestAReplacementBesideAStrayNeedsRoomForOnlyTwoCopies`.
