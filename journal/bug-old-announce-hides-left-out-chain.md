# An index made by `restore --until` lacks the later changes of a provider that has moved

Found by a model that did not write the code.

**Cause.** Any announce ends the problem. It should last until the chain has passed the later head.

**Open.** No fix has been tried. `operator/old-announce-hides-left-out-chain` shows it, and is expected to fail.
