# The order of restores

Each restore writes to the archive under a new, random ID. Four bugs came from comparing those IDs only for equality.

| Option | Verdict |
|---|---|
| Count the restores | Not built. Two restores of one parent get the same number, and a count does not say where the logs parted. |
| Look for the takeover in the log | Not built. It expires, and is the very object that a store may have lost. |
| Carry every ancestor, with the position at which it was taken over | Chosen. It is in each segment, and in the table's row, which `admin/orders` copies. |

`Attachment.RelationTo` is the one comparison:

| The other writer is | At the end of the archive, for a running catalog | In `admin/orders`, for a restore |
|---|---|---|
| A descendant | It fences. | The archive has lost objects, or the cluster has left it. |
| An ancestor | The store has lost objects. Changes wait, and lookups go on. | It refuses if the file has commands that were confirmed after the takeover. |
| A rival, or not recorded | It fences, since the archive is its last writer's. | It refuses, and names the file, if that has commands which the archive lacks. |

Release 949f21bb recorded no ancestors, so a restore also learns them from the takeovers that it replays. Without that, an unconfirmed command in `admin/orders` made it refuse a sound archive (`operator/accepted-restore-fails-verify`).

An index that went back in time has another cluster ID, so the lineage tells it apart, and not the writer.

Workers' notes need no ancestors. Each names its command by the random epoch of the leader that noted it, so a log either has that command or lacks it, through any number of restores. Leaving their format alone also keeps them readable by earlier releases.
