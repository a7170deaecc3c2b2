# One type of operator command

## The problem

There were two: the ledger's, with 17 verbs, and the leader's, a struct in which one of 25 fields was set. Whether a command could be repeated was decided by which helper its command line called, and again by a list in the leader. Whether a restore would notice its loss was an annotation, a pair of calls, a map of verbs, or the prefix `key ` of its line in the history. Three retries searched that history for text which they had formatted themselves. `catalog trust` was spread over seven files.

## What it is now

`operator.Command` (5deba5c3) has 43 verbs, and one table gives each its words in the history, its `Repeat`, its `Survival` and its JSON fields. A new command needs its row, a case where it is carried out, and its command line.

| Option | Why not |
|---|---|
| A struct for each verb | The ledger's commands are one flat record in the log, so each would have needed a conversion. |
| The table in `proto/control` | Commands name peers, and the read side may not import libp2p. So `control` takes an interface. |
| A typed command in each row of the history | Existing rows have only text, and released records keep their bytes. Retries would have needed both ways. |
| Retries that look only at the state | The state cannot tell a member that was removed from a mistyped one. |

So the history is still text. One function, `FromLine`, decodes it next to the code that writes it, and retries compare commands. Takedowns remain a step of their own.

## The proof

- All 7,298 of the ledger's tapes give the same outcomes, writes and replies.
- A request of each of the leader's verbs came back unchanged through the old struct. A test keeps those bytes.
- 300,000 random commands got the same line from the old code and the new. That caught a mistake: we had trimmed the space that follows a revocation without a publisher.

## The same words

architecture.md had a table that translated the code's words. The code now says *command*, *primary*, *authenticated*, *refetch*, *grant* and *outlast period* (058a7223). The manual took over *epoch*, *mark*, *seat*, *bound* and *twins*, for which it had only descriptions.

- Renaming `Memo.Orders` changed its name in JSON, and no test noticed. Workers and a leader of different releases would have dropped each other's notes. It has a tag and a test now.
- Names for the file `admin/orders` follow that file.
- *Published* stays beside *visible*. Metrics, JSON and the lookup protocol's code have it, so the manual defines it: to publish a position is to make it visible.
