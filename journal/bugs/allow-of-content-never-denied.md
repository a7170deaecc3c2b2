# `content allow` of a CID that was never denied exited with 0

Found by a model that did not write the code. An operator who gave the wrong CID was told "Allowed: 1", and the content stayed denied.

**Cause.** An allow deleted the denial's row, so the catalog could not tell a mistake from a repeat.

**Fix.** Under rules 6, an allow leaves an empty row for each key that it has freed. The command first asks which keys have neither row. If all lack one, it gives no order. Otherwise it allows the rest and then fails, unless `--accept-partial` is given.

**Cost.** One row for each hash that was ever allowed again, and one query for each 1,024 CIDs. Repeating an allow that an earlier release carried out is an error, since that left no row.

**Tests.** `TestContentThatWasAllowedAgainIsToldFromWhatWasNeverDenied`, `TestATakedown`.
