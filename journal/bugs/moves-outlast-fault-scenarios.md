# Two fault scenarios with a move ran out of time

**Partly superseded:** `flap-move`, by [uneven-disks](../uneven-disks.md).

Open, and not fixed. Each failed once on 72aa0441, late in a series of scenarios on one cluster, under `hushdex-lab faults --fronts 2 --all-readers --records --cache-mib 2` on a busy machine. Neither gave a wrong answer. No quick test shows either.

**`reset-move`, seed 40:** "waited 1m0s until the orders are carried out: 2 are not". The two were the rebuilds of providers 0 and 1. They had taken 27 s and 40 s in the scenario before, which has no fault. The other two providers' rebuilds went on after the move, but took up to 7 s, against about 2.5 s before. The same factor puts the long ones near or past the 70 s that they had. No worker logged a waiting chain or an error meanwhile. So they were probably slow and not stuck: their chains grow for as long as the series runs. The logs do not show how far they had come.

**`flap-move`, seed 42:** "waited 1m0s until the cluster has recovered: reader node-4: the index is overloaded". Of 165,468 lookups, 100,907 were refused, so the refusals went on long after the 21 s of faults. The shards had passed and the catalog had a leader. Nodes 4 and 5, of one group, had both been frozen for a moment and not restarted. Both kept writing their logs. Node 5 gave up its lease 25 s after the last fault, with no trouble on its disk. The cause is unknown: either reads from the disk were slow, or some never ended and kept their slots. `hushdex_queue_slots_busy` and `hushdex_lookup_disk_seconds` would tell these apart, but the run kept no metrics.
