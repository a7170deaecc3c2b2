# Suspected bugs that have no script

Most come from reading the code, and none is in CI. Those with a script are [the known issues](../README.md#known-issues).

## Lost content or wrong answers

None is open.

## Waits and errors

- A chain that starts again with over 999 of the same advertisements waits for `provider reset --forget`.
- A plain `provider reset` of 212,000 small contexts [delays other providers' acknowledgements](bug-after-the-conversion.md) by up to 7 s, since nodes read the disk for each context in turn.
- A rebuild needs one `provider skip` for each missing advertisement, also for those that the live chain had skipped. That is too many for a provider with thousands.
- An I/O error other than a lack of space, at the manifest of its table, ends a member with a panic.
- If the archive's store loses its newest segments, and the leader then dies between writing one and deleting it, changes wait until a detach.
- `TestOneFaultAtATimeLeavesEveryShardAnswered` fails on 5 of 200 seeds, all past its quick set, and failed on 4 at f9691e9. In seeds 7 and 60 the leader dies, the election takes 0.9 s, and a group then gives no answer for a second. Lookups in doubt are the likely cause.
- `TestPromisesHoldUnderRandomFaults -seed 7018` once answered no lookup in doubt, which that test requires. It gave no wrong answer.
- If every member restarts within seconds of a change of members, and they stay cut apart, [lookups stop after 35 s](bug-former-members-renew-terms.md). It showed on one simulated seed of three, where f9691e9 went on.
- In `rollback/torn-power-cuts`, starts cut off 4 or 5 torn ends of logs, against none in one run of f9691e9. Nothing was lost, and the difference is unexplained.
- Behind nginx, a group that is down together with the catalog slows the others.
- A member that takes under 0.8 MB/s copies the table again and again.
- The lab's `group-minority` once failed on cold nodes beside a busy disk, and `remove` at the standard size under nice 10. Neither has repeated.
- The chain generator is clean on 24 of the seeds 501 to 530. Worlds 510004, 511003 and 529003 show the known issue of an abandoned head. The other three are not traced. Each repeats with `test/finds/run chains/random-chains F=all ROUNDS=8 SEED=513 WORLD=513004`, where the seed is the world's first three digits.
  - 513004: after a handover, `--forget` of two providers lists a difference, though the model has no turns.
  - 501004: `--forget` of one provider waits for others to be named, in a world with a mirror and no fork.
  - 502002: after `--forget`, the chain and the rebuild both wait at entries that answer 404. The generator may fail to skip them.
- The generator's world 104000 once failed under earlier rules, and was never traced.
