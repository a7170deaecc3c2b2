# A gateway whose relay was frozen said that it was ready

Found by a model that did not write the code.

**How it showed.** Under load, `/ready` gave 200 although no lookup reached the index (`clients/ready-without-a-relay`).

**Cause.** The client gave `ErrOverloaded` for its own full queues, and `/ready` took that for the index's answer.

**Fix.** The client's own limits give `ErrClientBusy`, which still matches `ErrOverloaded`, and `/ready` does not count it. It costs nothing.

**Tests.** `TestAGatewayIsReadyWhileAnyLookupIsAnswered`.

The limit on large answers that wait to be opened was missed at first (`TestTooManyUnopenedAnswersAreTheClientsOwnLimit`).
