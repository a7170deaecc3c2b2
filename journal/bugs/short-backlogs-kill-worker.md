# Thousands of short backlogs got a worker killed

Found by a model that did not write the code. 7273c2bc has it too. It is only partly fixed.

- **Showed:** `limits/short-backlogs-kill-worker`. 8,000 providers had 12 advertisements of 100 addresses, and a worker of 1 GiB was killed after about 5,000 announces.
- **Cause:** A round asked for a batch's memory by the number of its advertisements, which was too little to need a wait. It then took the real 130 kB without asking. In a profile, 2,600 rounds waited for a turn with 350 MB of batches.
- **Fix:** A round reads a batch, asks for its real size, and drops it if it must wait. The worker then took all 8,000 announces.
- **Still open:** It did so at its limit. Each round may hold 64 KiB without asking, and nothing bounds the rounds that wait for memory or a turn. There were 3,500.
- **Cost:** While memory is short, a batch is read up to three times.
- **Test:** `TestACrowdOfShortBacklogsWithLongFieldsStaysWithinItsShare`.
