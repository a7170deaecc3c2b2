# Two billion hashes on 249 and 909 nodes

## The questions

One machine cannot answer these, since its processes share cores and have no network between them.

1. On 249 one-core nodes with 2 billion hashes and 250,000 lookups a second, do we hold every window that the bare program holds? The events are an upgrade from ab2859b0, faults, an emptied node, a large removal, a replay, a hot key, and 2,000 advertisements a second.
2. On about 900, where a gateway sends each node seven lookups a second, do we still follow the bare program, and are acknowledgements within 5 s?
