# A rebuild never ended while two publishers kept advertising

**Found by** a model that did not write the code (`chains/busy-mirror-starves-rebuild`).

**How it showed.** It stayed `reading` until the uploads stopped.

**Cause.** The swap needs every chain at its goal at one instant, but each live chain paused only during its own reading.

**Fix.** A chain that the rebuild has caught up with more than once stands still for the others: for 2 s each, and for at least 10 s once none is on its first reading. It does not if they are all stuck. Its acknowledgements wait meanwhile.

**Tests.** `TestARebuildEndsWhileAllItsPublishersGoOn`.
