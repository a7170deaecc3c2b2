# A publisher's folder went on without its newest pack

Found by the model that wrote packs of format 2, from reading.

**How it showed.** A folder lost its newest pack and the index of the one before. It opened with a warning, and that pack's confirmed changes were gone.

**Cause.** Only that index proved that another pack had followed. A closed pack alone proved nothing, since its writer may have died before making the next.

**Fix.** The proof is also in the closed pack itself: a second closing record, written once the next pack exists and before that takes a change. A folder with such proof and no next pack does not open. Its owner restores the pack, or gives it up by making the file `NUMBER.lost`, which goes when a new pack takes that number.

**Cost.** A copy that lists the folder just before a new pack starts, and reads the last one afterwards, needs that step too. A folder in which every file is older still cannot be told from an older copy.

**Tests.** `TestLosingTheNewestPacksWithTheirIndexesIsAnErrorUntilTheyAreGivenUp`, `TestAWriterThatDiesWhileItStartsAPackLosesNothing`. They replace a test which wanted such a copy to open at once.
