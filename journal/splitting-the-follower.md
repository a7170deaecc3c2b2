# Splitting the chain follower

## The problem

In `ingest/chain`, `applier` embedded `round`, which embedded `Follower`. Their 181 methods could write any of 91 fields. A list or a rebuild was read by a whole second `Follower`, which carried the fields of all three kinds. One function of 60 lines both classified a head and acted on it. Faster ingestion must change how steps are cut, and nobody could say what else that would touch.

## What it is now

| | Before | After (d2285bf8) |
|---|---|---|
| Packages | 1 | 19, [in one direction](../internal/README.md#a-followers-parts) |
| Methods and fields of the largest type | 181 and 91, with what it embeds | 41 and 11 (`steps.Sender`); 38 and 22 (`apply.builder`) |
| `Follower` | 44 fields | 10 |
| Lines, without tests | 5,969 | 7,568 |

It has grown by a quarter: imports, the comments that exported names need, and the calls that have replaced shared fields.

- Most packages have a `State` that lasts, with no exported field, and a type that does one round's work on it.
- All of them used to write the chain's `Progress`. Now `steps.Sender` owns it, and each change is a method. It also takes the progress back after a refusal, which is why the fields could not go to their writers' packages.
- The live chain, a list and a rebuild are three `reading.Reader`s.
- `heads.Classify` is pure. A walk's flags `over` and `forks` became one `End`, and the reason for an unfollowed head became an error.
- `inherited` has what only earlier releases' states need.

## What we did not do

- **A refetch is no fourth `Reader`.** The plan had list, rebuild and refetch as one job. But a refetch has no cursor or backlog: its steps carry the live chain's tokens. Giving it a reading would have changed the steps.
- **`Classify` does not say whether a head needs proof.** That asks the ledger up to three more questions, each only if the last left it open. Asking them all first would have added queries to every round.
- **Nothing was deleted for old programs.** The follower had only the reach `Waits`, which a rolling upgrade needs. A worker's notes stay in four files, since it may go back to ab2859b0 until the version rises.

## The proof

An overlay (d1069259, since removed) logged every step, query, request, note and report of each follower that runs on a serial runtime, with a running hash. The sorted logs before and after are the same.

| Run | Followers | Events |
|---|---|---|
| The package's tests | 7,217 | 1,650,449 |
| Its model tests, with another seed | 5,140 | 858,775 |
| The tests again, with turns and bundles forced on | 4,075 | 1,246,995 |
| Five simulations with faults and restores | 173 | 129,557 |

Three tests of the third run fail in both builds, since bundles change what they count. Two tests were left out: one gave different logs from one build, and one no longer uses a follower. The tests cover 92% of the old package's statements. Code that needs real goroutines, such as a contested turn, has only its ordinary tests.

We then dropped 14 random operands of `&&` and `||`. The tests caught 6, and the first run's logs 9. Of the other five, one needs bundles, which that run lacks. The rest guard cases that no test reaches, or that change nothing.

## Cost

`bench uploads --quick`, with the servers on 2 cores of a busy machine, before and after in turn. These are µs of the workers' CPU for each upload. No answer was wrong.

| | Before | After |
|---|---|---|
| 64 chains | 185, 189, 176, 210, 212, 186 | 178, 164, 172, 210, 195, 168 |
| One chain | 174, 154, 167 | 137, 172, 174 |

The differences are within the noise.
