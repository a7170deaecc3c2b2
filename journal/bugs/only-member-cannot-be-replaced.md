# `catalog replace` failed in a catalog of one member

Found by a model that did not write the code. The command said "the members [] would have no majority".

**Cause.** A leader hands over before it is replaced, and here it had nobody to hand over to. The check then looked at the list without it.

**Fix.** The only member first adds the new one, and then hands over as any leader does. `catalog remove` of the only member is refused in plain words. It costs nothing.

**Test.** `TestTheOnlyMemberIsReplacedButNotRemoved`.
