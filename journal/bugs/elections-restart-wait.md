# Each election started the wait of 40 s for dead processes again

Suspected from the code, and then shown in the simulation. [Terms](../terms.md) caused it.

- **Showed:** A whole group was rebooted while the lead changed every few seconds. Nothing was acknowledged for as long as the elections went on.
- **Cause:** A new leader had to assume that the last one, or a majority with no leader, had just renewed every listed term.
- **Fix:** The crew names the processes that have been silent for 2 s. No leader renews their terms until a later crew is committed, and each member counts from when it committed that. Members also report when they last told such a process that there is no leader, and how far back they remember. Once a majority has, the leader knows when the term ends.
- **Limit:** The wait does start again if a majority of the members has restarted, if the members have changed, or if the new leader has itself just started. They then remember too little.
- **Tests:** `TestElectionsDoNotPutOffTheWaitForDeadProcesses`, and `TestWithoutTheCatalogTermsThatMembersRenewedOutlastElections`, which gives wrong answers if either part of a report is left out.
