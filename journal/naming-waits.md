# Status that names the cause

## Healthy just after a death

The leader counted a member as up for 4 s after its last answer, and a node or worker for 2 s. Any timeout leaves such a window, and a shorter one calls a busy process dead. So `status` no longer reads a timeout's state. It asks each member directly, which also shows one that is up but cannot vote yet. The leader holds its reply until each node, front and worker has reported since the request or has timed out. On a healthy cluster of three nodes the command went from 13 ms to 270 ms. Programs that poll keep the immediate call.

The direct question also works without a leader, which is when `--gone` is needed. The member that has come furthest then gives the shard map and the providers from its own table.

## A slow node

With 0.4 s added to one node's syncs (`strace -e inject`), `publish` took 0.83 s instead of 0.12 s, and status said Healthy.

| Measure | Rule | In the simulation, where one node's jobs take 0 to 0.8 s |
|---|---|---|
| The leader times each node from the target to its report (39f7251) | Best of 5 over 3 × usual + 100 ms | Missed in 1 of 40 seeds |
| The same | Lower quartile of 7 over 2 × usual + 100 ms | Missed in 1 of 200 |
| The same | Lower quartile over usual + 100 ms, and median over 2 × usual | Blamed a sound node in 18 of 400 |
| **The node times its own appends** | Median of 7 over 3 × usual + 100 ms | Right in all 400 |

The leader's timing looked better at first, since it also sees a slow link. But it includes the time that a member takes to feed the node, which in the misses was 200 ms of noise, and a node that happens to fetch from a slow member gets the blame. The node's own figure names the disk and nothing else. A slow link is not named.

"Usual" is the node at the lower quartile, so two slow nodes of three are both named, and a burst that slows all names none.

## The page

With 420 providers it was 21,800 pixels tall. It runs no script, and refreshes itself, which would close any `<details>` and wipe a filter as it is typed. So the overview refreshes and shows eight rows of each table, troubled ones first, and each table has a still page with a filter in its URL. The overview is now about 1,200 pixels with 420 providers, and 1,470 with 1,000 nodes and a zone down. That zone gave 333 problems, so problems of one kind are now counted after the third.
