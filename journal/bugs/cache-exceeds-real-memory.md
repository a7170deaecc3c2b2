# A server sized itself to more memory than it could have

Found by a model that did not write the code.

- **Showed:** `store/cache-exceeds-real-memory`, and with `MODE=high` and `MODE=lxc`. A node that could have 2 GiB took a cache of 93 GiB.
- **Cause:** The cgroup's `memory.max` counted if there was one, and else the machine's memory. The listener had its own copy of that rule.
- **Fix:** Package `capacity` takes the least of `memory.max`, `memory.high`, `/proc/meminfo` and the machine's memory, for every role.
- **Test:** `TestTheLeastLimitCounts` and `TestMemoryHighOfAnyGroupAboveCounts`.
