# Nodes waited for each other's slots for large lookups

**Found by** a model that did not write the code (`clients/large-slot-deadlock`).

**How it showed.** With no fault, readers that entered at nodes of two groups stood still for seconds, and idle nodes refused them as overloaded.

**Cause.** A large lookup keeps its slot while it waits for another node, which needs a slot of the same kind to answer. All of those could be held by lookups that waited for the first node.

**Fix.** The cluster's own processes have slots of their own. A lookup in one of them goes on to a third node only if its asker's map is older, which cannot go round in a circle. Giving the slot up while waiting was the other option, but the slots are what bounds the memory of answers of up to 30 MiB.

**Cost.** A node that gets large lookups both from readers and from fronts may run twice as many at once.

**Test.** `TestLargeLookupsThatCrossBetweenGroupsNeverWaitForEachOther` in `front`.
