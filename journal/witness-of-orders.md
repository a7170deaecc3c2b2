# Workers witness the operator's last order

A restore follows the loss of every member's disk, and a reindex empties the nodes. Something else must know that an order is later than the file given to `--keep`.

| Option | Verdict |
|---|---|
| A warning | It was there, and was printed at every restore. |
| Repeating `--keep` | Built, but it helps only an operator who remembers the other machine. |
| Workers keep the whole policy | Each would download every takedown at each order, and a restore would have to find their folders. |
| The catalog notes each step by an operator | Not every such step saves `admin/orders`, so a good restore would be refused. |
| **The command that saves the file logs a note first, and workers store it** | The file always has what the note tells of. |

A worker keeps one note for each of 8 indexes. With one in all, the empty index that members found after losing their disks would erase the real one's.
We first compared a note with the last note that the restore had kept. A drill showed that wrong: its notes counted as later than all of production's. A restore now records how far it kept each earlier cluster, and both notes and files are compared with that.

An order takes up to half a second longer, and 2 s if a worker cannot write. Nothing can tell if every worker's folder is lost, or if no worker ran between the order and the loss.
