# A spare with a full disk was chosen over a sound one

Found by a model that did not write the code.

- **Showed:** `record/full-spare-takes-the-place`. The group stayed at two copies, or the move never ended.
- **Cause:** The planner took any spare that was up.
- **Fix:** A spare that reports a full disk or failing writes gets no place, in a replacement, `group mend` or `group add`.
- **Cost:** None.
- **Test:** `TestASpareThatCannotWriteGetsNoPlace`.
