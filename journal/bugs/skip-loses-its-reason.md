# Skipped entries had no reason in their status

**Found by** a model that did not write the code (`chains/skip-loses-its-reason`).

**How it showed.** The status ended in `%!w(<nil>)`.

**Cause.** An inner variable shadowed the error.

**Fix.** It no longer does. Reasons that are stored stay as they are.

**Tests.** `TestGracesRunAtTheSameTime`.
