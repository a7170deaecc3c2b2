# Slow publishers' backlogs held up a sound one

Found by a model that did not write the code. It came with [a worker's budget](../a-workers-budget.md), and was never released.

- **Showed:** `limits/slow-backlogs-hold-up-others`. Beside 250 publishers that took 5 s for a chunk, a burst of 1,000 advertisements took 49 s.
- **Cause:** A chain kept its batches for 30 s or more while it waited for its publisher. A hundred filled the share for advertisements, and its queue took no account of who used it slowly.
- **Fix:** A chain counts its *stall*, the time for which it has lately held memory and waited for its publisher. Those with less stall go first, and a waiting round ends for one that has a quarter of its stall. The burst takes 0.8 s.
- **Rejected,** by reasoning: a separate share for slow chains would put a slightly slow one behind those that hang. Dropping part of a batch would hide later removals from its jobs.
- **Cost:** A round that yields loses the requests that it has under way. Chains that are about equally slow still take turns with the share, and wait while prompter ones fill it.
- **Test:** `TestSlowPublishersYieldMemoryToAPromptOne`.
