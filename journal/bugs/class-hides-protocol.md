# A default answer lost a protocol or a host that only an old context had

**Found by** a model that did not write the code (`chains/classes-hide-protocol`).

**How it showed.** With eight classes in use, a context with Bitswap and an unknown protocol shared the class of Bitswap alone. With four, extended providers' hosts were merged.

**Cause.** Classes grew coarser as they ran out, so that no chain would stop. Our first fix only moved the limit from eight to twelve.

**Fix.** A class never merges hosts, or the codes of metadata that reads to its end. The seventeenth offer waits, and is not acknowledged. Only contexts with extended providers may go without a class first, up to 48 KiB of them, and are then in every answer. So a provider stops whose live contexts list over about 150 different sets of extended providers' addresses. It went on before. The upgrade classes every provider's contexts again (`chains/upgrade-keeps-merged-protocols`), and those without room are in every answer.

We first made an exception for a provider with opaque metadata, which reads to its end by chance once in a few hundred contexts. Past eight classes, a code counted only beside a known transport (up to twelve), or if it was in the range for transports or private use and its metadata was readable.

That exception was a wrong answer too. One opaque context was enough to merge a provider's readable protocols. It also merged private protocols whose payload has no length, which is the likeliest opaque metadata. Now every code of readable metadata counts, and so does a leading code of those two ranges. What may be noise goes without a class, within the same 48 KiB, and after that the chain waits. We chose the wait over merging once the room is gone, since merging loses a protocol without an error. With 32 random bytes of metadata for each context, three seeds stopped at 14,510, 15,278 and 18,681 contexts. With a private code in front of them, none had stopped at 150,000. The IPNI specification requires a leading code.

**Tests.** `TestAnOfferThatWouldShareAClassIsRefused`, `TestClassesThatTheThirdRulesMergedAreSplit`, `TestContextsShareAClassExactlyIfTheyOfferTheSame`, `TestOpaqueMetadataHidesNoProtocol`, `TestClassesThatOpaqueMetadataMergedAreSplit`.
