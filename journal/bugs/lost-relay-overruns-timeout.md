# A lost relay made a lookup overrun its timeout

Found by a model that did not write the code.

**How it showed.** A lookup with a timeout of 0.3 s took 2.1 s (`clients/lost-relay-overruns-timeout`).

**Cause.** When its stream ended, the lookup asked the relay why, and waited for that without its context.

**Fix.** The wait ends with the context. It costs nothing.

**Tests.** `TestALostRelayExtendsNoTimeout`.
