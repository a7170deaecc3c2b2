# A relay that came first could have a provider's entries skipped

Superseded by [postponed-entries](../postponed-entries.md).

**Found by** a model that did not write the code.

**How it showed.** A stranger relayed a chain before its provider announced it, and so became the primary address. While the provider was down, the relay answered 404 for new entries, and `skip-missing` gave them up.

**Cause.** Every address was asked for the block, but only the primary's answer decided what the failure meant. "Could not be asked" at the others counted as "does not have it".

**Fix.** An unauthenticated primary's word counts only if every other address that has served a head is up and lacks the block too. An address that has served any head is now stored while there is room, so that another worker knows of it.

| Option | Why not |
|---|---|
| Believe only authenticated addresses | Publishers that rely on `skip-missing` need not list their chain's address. |
| Believe the primary only while it is the only address ever, as for forks | A publisher with two names for one server would lose `skip-missing` for good. |

**Cost.** If an unauthenticated publisher's second address dies, a missing block waits for an hour and a new head, or for `provider skip`. A stranger's relay that answers with errors causes the same wait for as long as it runs, since it looks like the provider behind a relay. Listing the primary's host prevents that. Status names the cures.

**What no program can tell.** A relay is still believed if the provider's own address has never answered, or has been silent for an hour and the relay then shows a new head. An honest publisher with one dead address sends the same bytes.

**Tests.** `TestARelayThatCameFirstCannotCallABlockMissingAlone`, `TestAnAddressThatIsGoneKeepsNoBlockFromBeingMissingForLong`, `chains/first-relay-calls-entries-missing`.

**It missed two cases**, found by a model that did not write the code (`chains/own-address-is-never-asked`, `chains/full-copies-hide-own-address`). A relay's second address stopped the worker from asking new ones, and nine left no room to store the provider's. Every new address is now asked, and with no room left every announced one must agree (`TestARelayHidesThePublisherBehindNoNumberOfAddresses`).

**Why the rest stays open** (`TestKnownIssueARelayThatCameFirstIsBelievedIfTheProviderNeverAnswers`). Nobody signs a 404 or an announce. So take a publisher that lacks a block and has announced one dead address, and a relay that withholds the block of a provider which this index cannot reach. The index gets the same bytes from both, and `skip-missing` must skip for the first. Counting every announced address would let one stranger's announce turn `skip-missing` off, and would not help a provider that never announced here.

**Two later attempts were built and run.**

| Attempt | Result |
|---|---|
| Believe a primary only if the advertisements list its host | No relay on another host is believed. But `skip-missing` never applies to an honest publisher on an unlisted host, and a deleted one that lacks a block never returns. 11 of the 25 scripts that we ran for those features stopped. |
| Count an announced address that has never answered, until it has been silent for an hour and the chain has a new head | All 25 held. But the relay is still believed after that hour, or if the provider never announced here, and a stranger's announce of a dead address delays every skip. It was left out. |
