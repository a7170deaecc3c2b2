# One command for every machine

Earlier runs on separate machines were scripts that nobody else could repeat, and two of them lost a node to a slip in one.

| Option | |
|---|---|
| The lab reaches the machines itself | Operators have their own way to do that, and a port that runs commands is a hole. |
| A plan in a file | One more thing to copy at each change. Lists with ranges describe 1,000 machines in 150 characters. |
| **The same command everywhere, with the lists** | Kept. It is rehearsed on one machine, with a loopback address for each host. |

- **`up` says what should run, and not what to do.** Starting, waiting for the load, changing a build, growing and reviving are then one command, which is safe to repeat.
- **It refuses to change clusters while one runs.** Both have the same credentials and ports, so a node with an empty folder could join the one that another machine has not yet stopped.
- **Each host signs its own certificate** with an authority in the shared folder. One certificate for 1,000 names would add 10 kB to every handshake, and would have to be made again to grow.
- **Steps start at a given time,** and not when all readers are ready, so that faults can be planned against the clock. A reader that is late fails, and `sum` calls the step not held.
- **Records are JSON under gzip,** under 1 kB a second for a reader. That is small enough not to need a format.
- **Servers' machines write records too,** with their CPU and what their host took, since an earlier miss could be put down to the hosts only by guessing.

The rehearsal had 23 hosts: it loaded, went cold, changed builds on the same data, grew from 6 nodes to 12, and ran two clusters in turn, with gateways to nodes and through fronts, and apps direct and relayed.
