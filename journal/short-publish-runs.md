# A short run closes a pack that was slow to read

**Problem.** `publish/repeated-replace-hits-crowding` makes 7,000 runs of `hushdex publish --replace`. It took 701 s, against 210 s at ab2859b0.

**The wrong guess.** We blamed the work that each run does for every unfinished replacement, since [those now gather](overridden-replacements.md). A profile gave that 3% of the CPU. It would also have made each batch of 500 runs as slow as the last, and they took 6, 8, 12, 17 and 26 s.

**The cause** was older. Every process reads the last pack whole, up to 128 MiB, under the folder's lock. The command never used to turn a folder to packs, since it saved only a few advertisements. Now one run removes 499 overridden contexts, which does. A folder that a service had turned was as slow at ab2859b0. Each run also listed the chain's folder three times, with its file for every block, because `fs.Glob` lists a folder even to match a plain name.

| Option | Outcome |
|---|---|
| Do not count those removals toward the turn to packs | It would cure the script, and not a folder that a service shares. Not built. |
| Do not store entries that the folder has already | It helps only a list that never changes. Not built. |
| Packs of 4 MiB for everyone | A search for a block that is absent asks every pack's index, so a service would pay 32 times as much for that. Not built. |
| An index of the last pack, rewritten as it grows | A new format, with new ways to be stale or damaged. Not built. |
| **A process that finds over 4 MiB in the last pack closes it at its first write** | Built. The format already has packs that are closed early, so ab2859b0 reads them. A service still fills whole packs. |

**Result.** The script takes 155 s, on four busy cores. In `TestARunsWorkDoesNotGrowWithTheFolder`, a run on a folder of 17 MB allocated 18 MB, and now stays under 5.

**Cost.** A folder that only commands write has a pack and an index for each 4 MiB, though never more than one extra for each run. A run that changes nothing still reads a service's last pack whole.
