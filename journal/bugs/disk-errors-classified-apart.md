# Three functions disagreed on what a disk's error shows

Found by a model that did not write the code, from reading.

**How it showed.** Only in tests.

- A running member took its own lack of memory, descriptors or permission for damage. It erased its sound log, or copied the whole table again. A node did not, nor did a member that was starting.
- Of joined errors only the first counted, so a missing file beside a refused read was damage at once.
- A direct read gets a timeout, a lost link or an offline device as an error of its own, and not as EIO. None of those made a file a suspect.

**Cause.** Members, the store and a node's health each had a classifier.

**Fix.** `diskio.Classify` is the only one, and looks at every wrapped error. What a parser's own error shows is left to its caller, since Pebble does not mark all of its damage, while the store does. A member whose fault is its own keeps its files and ends, with the cure.

**Cost.** Such a member needs a restart. If it lacks permission, it also needs an operator.

**Tests.** `TestEveryWrappedErrorCountsTowardAFault`, `TestAMembersOwnFaultErasesNothing`.
