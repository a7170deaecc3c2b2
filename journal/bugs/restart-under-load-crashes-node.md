# A node that started under load could crash with a nil pointer

**Found by** a model that did not write the code.

**How it showed.** A cold node that was restarted under 4,000 apps sometimes died in `exchange.Waits` (`guards/restart-under-load-crashes-node`).

**Cause.** `Waits` handed its lookup to the router, and then read the exchange to count it. Another goroutine could send the lookup, take the answer and recycle the exchange in between.

**Fix.** It takes what it needs before the hand-over, as `exchange.forward` does.

Such a panic [now ends only its connection](panic-in-a-queued-job.md).

**Test.** `TestALookupThatLeavesASlowDiskNoLongerTouchesItsExchange`, under the race detector.
