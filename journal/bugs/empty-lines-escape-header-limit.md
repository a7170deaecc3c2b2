# Empty lines before a request escaped the limits on headers

Suspected from reading, by a model that did not write the code.

**How it showed.** A server read any number of empty lines before an HTTP/1.1 request, with no 431 and no timeout for the request. They took no memory, and the idle timeout still ended the connection.

**Cause.** Some clients put an empty line after a body, so each was skipped before a request was taken to begin.

**Fix.** Only four are skipped. Further ones are the start of the next header. It costs nothing.

**Tests.** "endless empty lines" in `TestHTTP1`, and `TestSilentConnectionsEndWithoutAWord`.
