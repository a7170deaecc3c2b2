# Strangers' announces filled the members' disks

Found by a model that did not write the code.

**How it showed.** In a closed index, 5,000 announces a second of made-up heads of allowed publishers grew the table by 0.8 MB/s. Once the disks were full, additions and removals waited, even after the flood.

**Cause.** Each announce has a mark, and most also get a row in their publisher's ring. Once the chain had looked into them, the marks were left to the sweep, which takes 256 rows a step. The ring's rows stayed for good.

**Fix.** Under rules 8, a mark goes with its place in the contact or the ring. A step that adds to a publisher's ring first deletes up to twice as many of its oldest rows, if the chain has looked into them. A new row past the ring's end counts how far that has come. Only marks that the sweep could have dropped are deleted, so no announce that is still awaited is lost. While a head awaits the operator's `accept`, which takes any head with a mark, only the rows that must make room go.

A faster sweep was not built: it would read every lasting mark in each pass, and leave the rings full.

**Cost.** An announce reads one more mark, unless the chain's cursor is at it, and up to five more rows if its publisher has a ring. A chain that cannot look into its announces still keeps up to 4,112 of them, with their marks. Nothing changes before the cluster version has risen.

**Tests.** `TestMadeUpAnnouncesLeaveNothingForTheSweep`, `limits/announces-outrun-the-sweep`.

With the fix, 650,000 announces in 22 rounds left 68 MiB free of 128, with no trend. Without it, a member's disk was full after 290,000. The script passes if only one member's disk fills, so look at the free space that it prints.
