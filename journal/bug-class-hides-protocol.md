# A default answer lost a protocol or a host that only an old context had

**Found by** a model that did not write the code (`chains/classes-hide-protocol`).

**How it showed.** With eight classes in use, a context with Bitswap and an unknown protocol shared the class of Bitswap alone. With four, extended providers' hosts were merged.

**Cause.** Classes grew coarser as they ran out, so that no chain would stop. Our first fix only moved the limit from eight to twelve.

**Fix.** A class never merges hosts, or the codes of metadata that reads to its end. The seventeenth offer waits, and is not acknowledged. Only contexts with extended providers may go without a class first, up to 48 KiB of them, and are then in every answer. So a provider stops whose live contexts list over about 150 different sets of extended providers' addresses. It went on before. The upgrade classes every provider's contexts again (`chains/upgrade-keeps-merged-protocols`), and those without room are in every answer.

One case has no exact answer: a provider with opaque metadata, which reads to its end by chance once in a few hundred contexts. For it, past eight classes, a code counts only beside a known transport (up to twelve) or if it is in the range for transports or private use.

**Tests.** `TestAnOfferThatWouldShareAClassIsRefused`, `TestClassesThatTheThirdRulesMergedAreSplit`, `TestContextsShareAClassExactlyIfTheyOfferTheSame`.
