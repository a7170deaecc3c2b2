# An upgrade on separate machines, and fewer, larger nodes

## The questions

One machine cannot answer these, since its processes share cores, a disk and a page cache.

1. Does a loaded cluster of ab2859b0 go to this program under 250,000 lookups a second, with no wrong answer, and then migrate its table's rows without lookups noticing?
2. [One-core nodes](where-the-time-goes.md) spend nearly everything on messages. What does the same rate cost on 24 nodes of four cores, where lookups can share them?
