# Rules 8 share the ledger with rules 7

**Problem.** Several fixes change what a step does, and members of 7273c2bc must apply the same log during an upgrade. The two earlier changes of rules each froze a copy of the ledger, 16,700 lines in all.

| Option | Outcome |
|---|---|
| A third frozen copy | About 12,000 more lines, for a few changed outcomes |
| A new encoding of all rows and steps | Every writer would need the version, since members must write the same bytes before the rise. |
| **One ledger and one encoding, with `State.Under(version.Eighth)` where outcomes differ** | Built |

New values go where encoding 10 has room, so their zero forms keep their bytes: a second bit in two flags, a fourth value of the stored standing, and one new key space. Only rules 8 store or send them. Rules 7 refuse an automatic command as unreadable, as 7273c2bc does. The rise puts one byte before the globals, so 7273c2bc refuses the table and its backups.

Workers follow chains under either rules, so the order of this upgrade does not matter.

**Check.** 6,072 tapes were recorded or generated at 7273c2bc before the first change, and give the same outcomes, writes and replies now. CI plays a sample of 115. Each test of the version was then planted with the wrong version:

| Planted in | Caught by |
|---|---|
| The globals' mark, the stored unlisting, the host's doubts, and the reopening (twice) | The sample of tapes |
| Who hides a provider (twice) | No tape of the sample. One was recorded for that story, and catches both. |
| The refusal of automatic commands | No tape can, since 7273c2bc sends none. `TestAnImportWaitsForTheRulesThatProtectDecisions` does. |

Real processes of both programs apply one log in `TestAnUpgradeRollsAndGoesBackUnderLoad`, which now starts from 7273c2bc as well as from ab2859b0.
