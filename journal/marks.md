# Marks that older releases left without an epoch

A mark that cannot be checked must not count as agreement. But releases up to 202b94c left such marks in nodes' notes, and forgot old epochs, and their folders must open. All three nodes of a group may have such a mark, so refusing them would end every lookup after an upgrade.

| Option | Why not |
|---|---|
| Such a node may follow the log, but not vouch | Its next feed gives it a good mark, on top of whatever it holds. And a quiet cluster would never answer. |
| Refill it | Its peers may be no better off. |
| Save the digest in the note | Old notes have none, and the catalog keeps digests only as far back as its log. |
| Excuse positions before version 4 of the rules | Steps can come between the upgrade and that record. |

All three releases drew odd epochs. New ones are even, so an epoch says who wrote it, and no stored format changes. A missing epoch is excused only if neither side has an even one. A catalog that is rolled back writes even epochs from there on, so it contradicts such a node for ever.

What stays unnoticed is a rollback that the older release had already accepted before the upgrade. Nothing on any disk tells of it.
