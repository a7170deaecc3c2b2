# What the fixes since 949f21bb cost

Each row is three runs of `hushdex-lab bench NAME --quick`, in turn with 949f21bb, on 32 virtual cores of an AMD EPYC that ran nothing else. No answer was wrong.

| NAME and unit | Commit | 949f21bb | With the fixes |
|---|---|---|---|
| `lookup-cold`, lookups a second per core | Before fde87d07 | 17,961, 21,757, 21,254 | 17,961, 27,563, 27,563 |
| | f3294683 | 15,029, 17,814, 16,389 | 18,295, 19,951, 13,782 |
| `lookup-private`, the same, with `--records-mib 0` after the fixes | Before fde87d07 | 4,247, 5,657, 5,187 | 3,364, 3,583, 3,003 |
| `lookup-private`, with records kept on both sides | ddfb5711 | 5,187, 5,187, 4,757 | 4,247, 5,051, 6,169 |
| | adca5b2f | 4,632, 6,006, 6,006 | 6,006, 5,187, 4,261 |
| `uploads`, µs of CPU each | 12b3b0be | 499, 522, 583 | 479, 559, 596 |
| | 0f3fe423 | 571, 564, 551 | 468, 519, 558 |

- **`lookup-private` lost a third with the gateway's default,** and its answers have seven times the bytes, since a relayed gateway now keeps no records. With `--records-mib`, the runs vary too much to show a cost: the last median was 14% lower, within the other's range.
- **`lookup-cold` varies too much to show a cost.** Commit f3294683 no longer keeps a raised priority through bursts of ingestion, which helped at the standard size. That size has not been run again.
