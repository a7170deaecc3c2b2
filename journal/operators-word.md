# What needs the user's or the operator's word

Four commands of 1f2b03a did something that nobody had asked for, and reported success. None of this is about speed, so nothing was timed. Each has a test on real processes.

## A flag given twice

pflag keeps the last value of any flag that is no list, so `publish --car a --car b --replace` withdrew `a`.

| Option | Verdict |
|---|---|
| Wrap each flag's value, to fail on a second `Set` | Rejected. pflag switches on a value's type to print defaults, so the help would change. |
| Allow a repeat with the same value | Rejected. `--count 1 --count 1` may mean two. |
| Parse the line once without setting anything, and count | Built. A new flag is covered without a thought, and a test walks all commands. |

Our own lab and tests overrode flags by repeating them, in four places. `--car` became a list.

## A chain that goes to another index

An index reads a chain from its start. The hard part is to say what "another index" is, since one has several URLs, a tunnel can put two behind one URL, and old folders name none.

- **Ask the index first.** If it has the head, it can learn nothing, whatever its URL. That lets old folders and second workers through without a flag. Having *some* of the chain is not enough: an old folder may have gone to the real index first and to a trial after.
- **Then the folder's list of URLs,** written before the advertisement. Writing it after the acknowledgement would refuse the retry of a first run that had failed. Leaving failed runs out would leak a trial whose cluster was not up. So a mistyped first URL now costs one `--share-chain`.
- **A listed URL that once had the chain and now knows no such publisher is another index.** Only Hushdex can say so. storetheindex answers the same for a publisher that is idle.

A chain for each index, in subfolders, would need no word. But it would silently fork the chains of those who publish to two indexes on purpose. The word covers both directions and is asked once, so the message says that later content also goes to the earlier index.

## Two replicas in a zone

Forming a group fell back to sharing a zone. It now waits or refuses, and `--share-zones` is the word. The map does not record that word, so status names such a group either way: its zone cannot be restarted at once, which is what `Healthy` promises.

Replacing keeps one exception. A spare in the zone of the node that leaves is taken even if that zone is shared, since the group's zones stay as they were and it would otherwise be left with two replicas.

The usual case, {a,a,b} and {b,c,c}, has no spare. So `group mend` trades two nodes in one map, and each drops its shards and copies the other's. That is no riskier than `group replace` of a working node, and nodes needed no change: 200 seeds of the simulation with random faults passed. Our first rule, to take any trade that lowers the pairs sharing a zone, turned {a,b,c} and {a,a,a} into two bad groups. The property test found it after 199 cases, and no trade may now make a group worse. In 50,000 random layouts, mending reached three zones whenever the nodes allowed it.

## A restore that undoes later orders

When the catalog is lost, nothing that is left knows the present policy, and a restore cannot even tell whether it has changed.

| Option | Verdict |
|---|---|
| Keep the index closed until `catalog open` accepts | Rejected alone. It gives the word but no way back to the published pin. |
| Read the keys from a node's folder | Rejected. It gives no policy, and the nodes may be lost too. |
| Tell the operator to take a backup after each change | Kept as the message. A backup grows by gigabytes a year, and people forget. |
| Each command saves keys and policy beside the admin credential | Built. It takes no foresight, and the file is a few rows, fetched by skipping through a backup's pages. |

The word is asked even without `--reindex`. We first thought that nodes which have moved on make that safe, but their disks may be rolled back too, and an order may be recorded while they are down.

`--reindex` gives the cluster a new ID and new positions, so a file could not be compared with a backup from before it. A restore now leaves a row with the first ID and a count. What remains: with orders given from two machines, the operator must pick the newer file.
