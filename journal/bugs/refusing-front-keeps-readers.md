# A front that could not serve kept its readers

**Found by** a model that did not write the code (`clients/streams-stay-on-refusing-front`, `clients/lone-front-captures-clients`, `clients/nginx-feeds-relay-to-refusing-front`).

**How it showed.** While one front was cut off and others were healthy, a gateway behind a balancer failed every lookup, clients that took that front's layout failed for a minute, and 4% of relayed lookups failed.

**Cause.** Only `/ready` told of it. The front kept its streams, gave a layout of itself alone, and sealed its refusals into a 200. The client took any refusal as its group's last word.

**Fix.** A process that is not ready refuses sealed requests and the key with a plain 503. After a second it also closes readers' streams and refuses new ones. A front that is not ready gives no layout. Once only targets that are behind have refused, the client goes on to its given URLs. If all fronts have one balancer's URL, it keeps several connections to that.

**Cost.** A lone front that is catching up starts no new client, and a lone node that is not ready serves no relay, although each could forward.

**Test.** `TestAFrontThatIsNotReadyTurnsItsReadersAway`, `TestAWipedFrontAnswersNothingBeforeItIsReady`, `TestFrontsThatShareABalancersURLLeaveSomewhereToTryAgain` and `TestARefusalByTargetsThatAreBehindIsNotTheLastWord`.
