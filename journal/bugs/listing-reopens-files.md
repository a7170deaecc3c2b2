# Listing providers opened the table's files for every row

- **Showed:** Under the race detector, `TestBenchmarksShareAFolder` with 420 providers failed six runs of seven, since `/providers` took over 5 s.
- **Cause:** Pebble's `Get` opens each file of level 0 anew, and that build takes a stack trace each time. The test's table used to stay in memory. Since 34d59050 each start flushes it, to fill the filter. Compact rows also added a fourth read for each provider.
- **Fix:** A list keeps the providers' rows that it scans, so it is back to three reads. After 16 reads of one kind, a view of a cached table keeps an iterator for them.
- **Tests:** `TestListingAProviderFindsThreeRowsBesideTheScan`, `TestAViewThatListsManyRowsOpensTheFilesAFewTimes`.

Before the fix, a list of 411 providers took these times under the race detector, on busy cores:

| Table | Seconds |
|---|---|
| In memory | 0.1 to 1.3, as at 292cd116 |
| One file | 3.3 to 3.8 |
| Three files | 6.8 to 8.8 |

In a plain build, a view that read 400 rows of 20,000 took these milliseconds. Each is the median of three runs in turn:

| Files | In order, `Get` | In order, iterator | At random, `Get` | At random, iterator |
|---|---|---|---|---|
| 0 | 0.49 | 0.29 | 0.83 | 0.94 |
| 1 | 1.28 | 0.51 | 1.88 | 0.97 |
| 3 | 1.55 | 0.98 | 2.04 | 1.17 |
| 7 | 2.68 | 1.46 | 2.89 | 1.66 |

So the race detector had made a few milliseconds into seconds. A table that is larger than its cache keeps to `Get`, since a seek looks in every level. That choice is from reading.
