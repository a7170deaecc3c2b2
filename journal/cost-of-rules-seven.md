# What the three rules and the cluster version cost

The fixes of rules 7 touch every step of the ledger, and three of them touch a lookup: the `Date` header, the index's name, and how a node sets its disk's depth. We wanted to know whether the main job or an upload had become dearer.

d8b17bbe's lab drove both programs by `--binary`, in turn, with `--quick`, on a 32-core AMD EPYC virtual machine that ran nothing else. Its host had other tenants. No checked answer was wrong.

| Run | Program | `uploads`, µs of CPU each | `lookup-cold`, held a second per core | Seconds that the host kept CPUs waiting |
|---|---|---|---|---|
| 1 | ab2859b0 | 544 | 16,900 | 57 |
| 2 | d8b17bbe | 565 | 26,700 | 1 |
| 3 | ab2859b0 | 453 | 17,500 | 98 |
| 4 | d8b17bbe | 523 | 16,900 | 107 |
| 5 | ab2859b0 | 603 | 21,900 | 27 |
| 6 | d8b17bbe | 457 | 26,000 | 1 |

**No cost shows, and no gain is claimed.** The ranges overlap, and the held rate follows the last column more closely than it follows the program. The two good runs of the new program are the two in which the host was calm. These runs could not have shown a cost of a tenth.

That is also a finding about the lab. The three searches that ended near 17,000 on a busy host were still reported as limited by the servers. [Void steps](void-steps.md) catch stolen time within a step, but a host that is slower throughout looks like a slower program. So read the host's wait beside every figure, and compare only runs in which it is alike.

Tombstones were not measured, since these runs use the compact format.
