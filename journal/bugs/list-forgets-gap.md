# Moving content vanished while a list was applied

**Found by** a model that did not write the code (`chains/list-forgets-gap`).

**How it showed.** A provider was denied and allowed between a superseded advertisement and its removal. Content that moved between contexts there was absent for a while.

**Cause.** The rest was applied from the provider's list, which started without the chain's gap.

**Fix.** A list takes its gap from the provider's last applied advertisement, in every round. While some chain is still on its way to the gap's end, the list waits at a removal, as a mirror does. Nothing more is stored.

**Tests.** `TestAListGoesOnInItsChainsGap`.
