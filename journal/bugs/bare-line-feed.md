# A bare line feed could frame a request

**Found by** a model that did not write the code.

**How it showed.** A header or trailer with a bare line feed got 200, and what followed was served as another request (`guards/bare-lf-framing`).

**Cause.** fasthttp takes a line feed for the end of a line, where a proxy might not.

**Fix.** Every line of a header or trailer is checked for CRLF before fasthttp sees it. Anything else gets 400.

**Test.** The cases of line feeds in `TestHTTP1`.
