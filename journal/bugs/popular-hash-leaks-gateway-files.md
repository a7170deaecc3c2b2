# A burst of large answers left a gateway with hundreds of open files

**Found by** a model that did not write the code.

**How it showed.** After 740 readers had asked for one popular hash, the gateway cut readers off within its limit (`guards/popular-hash-leaks-gateway-files`).

**Cause.** Each goroutine that yields to the network takes a pipe, and none was ever closed.

**Fix.** There are at most 32. A goroutine that finds all in use waits for one, which yields as well.

**Test.** `TestACrowdThatYieldsTakesFewDescriptors`.
