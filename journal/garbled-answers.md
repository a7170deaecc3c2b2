# Two labs with streams of different lengths explain the garbled answers

[One discarded run](cold-at-full-size.md) had 1,501 answers that the checker called garbled. An earlier lab was probably still announcing, but a trial of that gave only other kinds of fault.

An answer is *garbled* if the checker's world never has its metadata or addresses, and *premature* if it has them later. Labs that differ only in the length of their streams have the same providers. So the kind depends on whether the other lab has gone past the end of this one's world.

We ran two `hushdex-lab run --hashes 100000` at once on one cluster. The second had `--ingest-rate 80000 --stream 5000000`, and no fault.

| The first, with `--ingest-rate 500` | Garbled | Foreign | Premature | Missing |
|---|---|---|---|---|
| `--stream 5000000` | 0 | 0 | 13,270 | 75 |
| `--stream 15000` | **8,581** | 4,431 | 48 | 71 |

Labs that differed in `--contexts` had no fault, since they share no provider.

So a leftover lab can cause such answers with a sound index. That it did so in the discarded run cannot be proved, since its record is gone.
