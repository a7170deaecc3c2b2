# The fault scenarios, after the fixes

All 81 ran once with `--fronts 2 --records --members 5 --cache-mib 2`, on 4 cores of a quiet machine: those without fronts at d2399d9, and those of fronts at 98399b1 with `--all-readers`. **All passed, and no answer was wrong.**

| What had failed before | Now |
|---|---|
| `crowded-hash` | Passed. A harsher bucket showed [the likely cause](bugs/long-bucket-read-by-each.md). |
| `group-minority`, `roll-back-front` | Passed five and three times, some at a load average of 28, with a worst p99 of 0.7 s. Both had failed beside other work on the disk. No cause is known. |
| The simulated lost zone | [Mended](bugs/room-shrinks-slowly.md), and passes 96 seeds. |
| `remove` | The standard size needs over 20 GB, which we lacked. At half of it and the same 14,816 lookups a second, the removal took 1.0 s, nothing was refused, and none of the stream was overdue. The failed run had the catalog and workers at nice 10, which [starves them](cold-at-full-size.md) and is gone. As then, only 54% of the space was back after 300 s, and the worst ten seconds had a p99 of 58 ms. |
| A recovery of 76 s | Status then said that a whole group was slow, on three shared cores, which was true. The longest recovery in these runs was 5.7 s. |

**`overload` can still refuse others.** Its nodes get a tenth of their time, and its flood comes from the other readers' address. With `--all-readers`, the main reader had 0, 224 and 387 of about 28,000 lookups refused in three runs, and thousands while other work shared the cores, as before [the fix for floods](bugs/flood-through-front.md). Without the flood it had none. We infer that reading and refusing 100,000 lookups a second takes much of such a node's time, before any queue can share it.
