# Where the time goes at full size

## The questions

One machine cannot show these, since its processes share cores and have no network between them.

1. At the brief's size of 2 billion hashes and 250,000 lookups a second, what do the machines spend their time on, and how far is that from the least that they could need?
2. Which lookups are the slowest, and why?
3. What gives way first under more load, a hot key, and faster ingestion?
