# 249 machines, with a control beside them

## The questions

[The last run](thousand-machines.md) missed 40 ms in 16 of 60 windows, and we blamed readers whose hosts starved them. One machine cannot test that, nor anything else that depends on a real network.

1. **Is the tail ours or the hosts'?** A bare program, which sends messages of the same sizes along the same paths, runs at a low rate on the same machines throughout. If it misses the same windows, the hosts are the cause.
2. **Does a hot key hold now?** Its three replicas filled with messages, which are dear only on this network.
3. **Does growth hold now?** Askers connect to a new group while it copies. On loopback a first packet costs nothing.
4. **What do a degraded group and two minutes without the catalog cost,** when a seat of the panel has one core, and 248 nodes ask it?

## First, on one machine

f3a290d ran 1,002 node processes on 32 cores, with their folders in memory and `--outlast 15m`. They were healthy within 24 s. So [the earlier failures](panel.md#on-real-processes) were a lack of CPU: idle, they take 9 cores.

Then came 3,000 checked lookups a second for 170 s, during the stream. All members were killed for 106 s. In that time a zone of 334 nodes was killed, and started again 20 s later. None of the 510,000 lookups was refused or wrong. The worst seconds had a p99 of 410 ms when the zone died, and 1.1 s when its processes started on the same cores. The cluster was healthy 8 s after the members started.

To look for a loop of panels that replace each other, we gave all nodes three cores for 39 s, and restarted a zone meanwhile. Most lost their leases. Acknowledgements had resumed 12 s after they got their cores back.

## A question for 1,000 machines

On 249 nodes the control missed the same windows as we did. With 900, a gateway sends each node only 7 lookups a second, and a node of the panel is asked by all. Do we still follow the control there, and are acknowledgements within 5 s?
