# A stranger's host passed for an address that the provider had listed

**Found by** a model that did not write the code.

**How it showed.** The listed address, with an SNI that is not ASCII put in, replaced a chain and got an advertisement skipped (`chains/sni-borrows-vouching`).

**Cause.** Addresses were compared without their SNI. And net/http maps such a name before it dials, so the pin to the address's host missed, and the name was dialed.

**Fix.** One function says who answers at an address. Both vouching and dialing use it, with the name mapped.

**Tests.** `TestOnlyTheVerySiteThatIsListedIsVouchedFor`, `TestSNIThatIsNotASCIIDoesNotChangeWhoIsDialed`.
