# Digests as metadata stopped a chain for good

**Found by** a model that did not write the code (`ingest/random-metadata-stops-chain`).

**How it showed.** A provider whose metadata was 32 random bytes stopped at 19,892 contexts.

**Cause.** Some digests parse as an unknown protocol, and each of those needed a class or room without one.

**Fix.** Under rules 6, such metadata shares a class once that room is used up, if its provider has ever sent opaque metadata. Half of the classes stay free for known transports, which no class hides. A first version let one share the class of no protocol as a last resort (`ingest/shared-class-hides-transport`). The cost is that a default answer may leave out a real but unknown protocol of such a provider, with `more` set.

**Tests.** `TestRandomMetadataNeverRunsOutOfClasses`.

**The fix missed a case**, found by a model that did not write the code (`ingest/upgrade-keeps-noise-in-all-classes`). Classes that 949f21bb had filled stayed full. A refresh after the upgrade now classes such a provider's contexts again (`TestAnUpgradeFreesClassesThatNoiseHasFilled`).
