# Replacing the leader often failed at once

Found by a model that did not write the code.

- **Showed:** `tools/replace-leader-fails-at-once`.
- **Cause:** The leader refuses while it hands over, and the command spent its four attempts with no pause.
- **Fix:** It pauses between attempts, for up to 25 s.
- **Test:** `TestOrderOutlastsAHandOver`.
