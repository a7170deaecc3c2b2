# A default answer could lack a protocol that only an old context had

**Found by** a model that did not write the code (`chains/classes-hide-protocol`).

**How it showed.** With eight classes in use, a context with Bitswap and an unknown protocol shared the class of Bitswap alone.

**Cause.** Past eight classes, every unknown code was taken for noise.

**Fix.** Codes beside a known transport, in metadata that reads to its end, count up to twelve classes. Past that they still do not, and past four the hosts of extended providers do not: otherwise a provider's chain would stop at the limit of sixteen.

**Test.** `TestAnUnknownProtocolBesideAKnownOneCountsAmongOpaqueMetadata`.
