# Fetching entries again, and deciding nothing

*A reset drops nothing now, and no chain is read anew into live state: see [one-way-to-read-again](one-way-to-read-again.md).*

A reset or a reindex read a provider's chains from their start. Each mend made that second reading a little more like the first, and over a dozen scripts still told them apart. The ledger already had the outcome of the first: every live context, and the entries links that it had ingested. So it now keeps all that, and lists the links as debts. A link names its content, so no head, order or policy matters.

| Option | Verdict |
|---|---|
| Walk the chains again, and let the rows say what to apply | Needs every advertisement, also missing ones, and rows that the sweep drops. Not built. |
| Rewrite the contexts in the restore itself | That is one batch in memory, for ten million contexts. The refresh does it in steps, for resets too. |
| Show each context as it comes back | Built first. The simulation's check of chain order failed at once: debts are paid in any order, and beside new advertisements. |
| Acknowledge the advertisements before the oldest debt | Built, and went with the above. |
| **Keep the provider out of answers until nothing is owed** | Chosen. Readers see nothing, and then a state that the chain had. One missing block hides all of a provider until the operator gives it up. |

We had guessed that `Rewound`, `Rereading` and void rows could go. They stay, for three cases:

- `reset --forget`, which is meant to decide anew.
- A reset after a fork. Its documented use is to drop what only the abandoned branch had, and the links do not say which branch they came from.
- Deletion for silence, which should free the catalog's rows too.

The present policy judges those readings. After `--forget` and after a deletion that is no bug: the operator has ordered the content gone, and what returns is ingested anew, with each rejection in its status. A plain reset promises more, so it [refills instead](bugs/reset-after-fork-rejudges.md) after a skip, or if a right was ever taken.

To check that old logs keep their outcomes, we recorded 102,409 steps from the tests of the two last releases, and replayed them. None differed. Two such recordings are in `internal/ingest/chain/testdata`.
