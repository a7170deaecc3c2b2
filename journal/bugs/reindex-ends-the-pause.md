# A reindex ended the pause of an index that had gone back in time

Found by a model that did not write the code.

**How it showed.** An index made by `restore --until` was reindexed before `ingest resume`. It applied the removal again that it was made to undo.

**Cause.** The reindex dropped the row that marks the pause.

**Fix.** It keeps the row, if the newest file has it (`operator/reindex-revives-ended-pause`). Such an index fetches nothing, and so stays closed, until `ingest resume`. Status says so.

**Tests.** `TestAReindexKeepsTheKnownURLsAndThePause`, `operator/reindex-ends-the-pause`.
