# Rebuilds with several publishers

## The problem

A walk ends at what a mirror has applied, so a publisher's cursor may be short of what it serves. A rebuild reads to cursors. If the mirror is gone, nobody reads that stretch, and the swap drops acknowledged content.

[The first fix](testing-the-rebuild.md) made the live walk go on through a departed mirror's rows, and let the swap go ahead once the chain had next reached its head. That infers from a chain's state that it must have passed the stretch. A model that had not written it found four cases in which it had not:

- The head was another provider's advertisement, whose row still ended the walk.
- The provider was denied, as the manual advises before a rebuild, so its chain did not walk.
- The chain was stuck before the stretch.
- The publisher had been dropped for silence.

## The decision

If any publisher may have left what it applied, the swap needs proof from each other one: the draft has the newest advertisement that lookups show under each of its heads. The rebuild's own worker checks that, once it has read to the cursor. If the draft lacks it, the worker moves the live cursor there with one step, and reads on. For a publisher that serves no head, the last recorded one must be in the draft.

| Option | Verdict |
|---|---|
| Ask the operator whenever a swap with several publishers drops anything | Dropping a revoked publisher's content is what the command is for. Operators would learn to accept unread. |
| Keep the live walk, and add a case for each loss | A denied or stuck chain cannot walk. And a walk through swept rows rejects each as overtaken, for good. |
| Always move the cursor to a head that a mirror has applied | Without a walk, nothing shows that the head is past the cursor. A replay would move it back. |
| Treat every such head as a new chain | The command would have to name all providers, and a busy chain would restart the rebuild for ever. It is the last resort, for a head that the live chain declines as old. |
| **Check the heads, and move the cursor** | Chosen. The live walk no longer knows of rebuilds. |

The same check runs if another publisher is silent, since this one may contain its chain.

A second tester, with a model of its own, found two parts that the check passed over: one that had been found empty and served a chain later, and one whose only head had been declined. It also showed that a stale head, served for a moment at the wrong time, made the swap drop all that followed it. A head that replaces a chain is now asked for again once every chain is read, and any later head that does not just add to it restarts the rebuild. Having every announce undo the check was simpler, but a busy publisher or a stranger could then put the swap off for ever.

What is left: if a publisher is down and the index never saw it serve the stretch, the stretch is dropped with its mirror.

## Other wrong answers

| What was seen | Cause | Fix |
|---|---|---|
| Removed content came back. | A publisher with nothing but the pieces of a skipped advertisement had no place in the order, and was read last. | Pieces give it one. Reading a chain out of its turn also counts as misordering. |
| A second rebuild dropped content unasked. | The first had found that turns made no difference, and forgot them. A fork then made them matter. | Only acceptance forgets turns. |
| One link of a large context was dropped unasked. | Past four links the comparison used counts of hashes, which a plain reset clears. | It notes whether a removal took a link that the live context has. |
| An addition was missing after `allow`. | Publishers had taken turns during a denial, which leaves lists and no rows. | Listed advertisements have a place in the order too. |
| Removed content came back after an upgrade from 92966d8. | Two chains whose tips were unknown counted as being at the same place, and did not wait for each other. | They wait. |
| A removal under an acknowledged head was never applied. | A rebuild had left it out, and a rejection or another provider's row after it ended the walk. | A revoked chain's rows end no walk. From anything that may be on an abandoned branch, the worker first looks further back. |
| Removed content showed after `catalog open --force`. | Dropping a silent publisher ended the doubt about its chain. | Only catching up or `accept-rollback` does. |

## How they were found

Most came from reading the code, and each then got a short test. `TestASwapKeepsWhatAnyPublisherServes` plays three publishers that extend, copy and fork each other's chains, in about 60 ms for a seed. On the old code 5 of 600 seeds lost content, and 3 waited for ever. On our first version it found two waits and the turns during a denial, in 6,000 seeds. Later, 2 of 8,000 showed that we had forgotten rejections in the fix for abandoned branches.

Its first form drew events with `rapid`, and found nothing in 700 cases, since that favours short lists. What made it work was one event for "the mirror gets there first".

## The generator's failures

| World | What was seen | Cause |
|---|---|---|
| 606000 | `catalog open` waited at a stale home. | Only a mirror had applied the head at the new address. |
| 606000, in another run | A real fork waited as a replay. | It started at an advertisement that the mirror had skipped. The publisher had passed that as overtaken, which counted as forgotten. |
| 652002 | `provider allow` failed. | A denial held back a provider that had been showing since a restore, for a mirror's old doubt. Opening the index now judges each provider once. |
| 654004 | A provider and its chain stayed `in-progress` with no lag. | The same, and the mirror was then dropped. The reason was gone, and nothing looked again. World 634000 had this symptom, but did not repeat in 16 runs. |
| 657001 | A rebuild wanted a publisher named. | The generator. That publisher had listed its own address, and so was a provider. |
| 657001, later | It never ended. | The generator. It cancelled each rebuild that asked, though the chain needed one. It now accepts, and expects some order of whole chains. |
| 673004 | A rebuild waited for a dropped mirror, whose chain its publisher contained. | Nothing had shown that it did, so the publisher waited for its turn. Others are now read first, and the rebuild starts again if the silent one returns and is needed. |
| 746001 | A head at a new address was not followed, and status did not say why. | Probably a swap had put the cursor at an advertisement that only the mirror had skipped, which counted as forgotten. A test shows that wait. |
| 792001 | An abandoned advertisement showed until a swap. | The generator. The index had declined the fork, so it still listed that advertisement when its permission came. |
| 816001 | A chain waited at a removal, since its head did "not lead that far". | [A mirror of one of its two providers shared a gap with it](bugs/gaps-with-a-partial-mirror.md). |

At ef37cd9c, seeds 771 to 800 were clean but for that last one.

At c608507f, seeds 861 to 890 were all clean. Of 444 scripts and variants in test/finds, 442 held and none showed its bug. Two gave no verdict on a busy machine: `publish/repeated-replace-hits-crowding` ran past 600 s, and in `publish/rerun-reports-success` the chain was not waiting when the script gave its `provider skip`. Both had held on slightly earlier code. That run left out `operator/upgrade-loaded-cluster` and the cases in open.txt.
