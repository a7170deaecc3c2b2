# Late permission for 300,000 advertisements costs what its size suggests

`chains/late-mirror-chokes-catalog ADS=300000` ends after 150 s with its chain unfinished. We ran its two publishers to the end, once at each size, on four cores that the Python publisher shared.

| From the permission on, in seconds | 30,000 | 300,000 |
|---|---|---|
| Until the head is acknowledged | 30 | 217 |
| CPU of the leader | 19 | 205 |
| CPU of a follower | 6 | 62 |
| CPU of the workers | 15 | 103 |
| CPU of the publisher | 19 | 132 |

Each grows in proportion, so this is no bug. It is slow because both lists fetch every advertisement with a request of its own.

From reading, one cost in the worker does grow with the square. If entries fail all along a backlog, `findRemovals` reads the keys of its later removals once for each 256 advertisements. That is about 90 million keys for 300,000 advertisements of which half are removals. We did not measure it.
