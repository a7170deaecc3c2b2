# Exports slowed a refill below its least rate

Found by a model that did not write the code.

- **Showed:** `clients/exports-slow-a-refill`: 26 MiB/s, against a promised 32.
- **Cause:** Exporters and repairs shared a node's eight places and its pacer.
- **Fix:** From cluster version 8 an exporter marks its requests, which get places, a pacer and a queue apart. With a shared queue the refill made 32 and 35 MiB/s on crowded cores, and now 57 and 94, against 99 without exports. The first try compared the sender with the shard map, but a node knows only the connection that a request came by.
- **Cost:** While lookups are slow and a node repairs or archives, it gives exporters 8 MiB/s on top of that work.
- **Tests:** `TestExportsTakeNoTurnFromRepairsAndYieldToThem`, `TestAnExportersMarkIsOneMoreByte`.
