# A copy over a slow link never ended

**Found by** the developer of another fix, a model, when `record/replace-wait-early` first waited for its copy.

**How it showed.** At 3 Mbit/s a spare had 1,060 of 65,536 slots after 8 s, and no more after 96 s.

**Cause.** Four pages at once took longer than the 3 s that a source has. Each was asked for again, and dropped when it came.

**Fix.** Each page that comes late adds 3 s to the wait, up to 30 s, and each timely one takes a little off. A dead source sends none, so it is left as soon as before.

**Test.** `TestACopyEndsThoughEveryPageIsLate` in `sim`.
