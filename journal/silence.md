# Silence, and workers that are cut off

## The problem

1f2b03a hid a provider after 7 days without a head and deleted it after 14, so a one-shot `hushdex publish` lost its
content although nobody had removed it. Its count of silence was one worker's. A worker that reached the catalog and no
publisher kept its chains, status said Healthy, and with `--hide-after 15s` healthy providers left answers.

Turning the defaults off needed no new rule. A worker reports a publisher's presence in its steps, so the log still
decides, and a worker without an order reports a hidden publisher as present. It does so before it asks for a head, and
before it checks the allow list: a provider that was unlisted while hidden would otherwise never have returned.

## Who gets a chain

These were compared on paper. Only the last was built.

| Option | Why not |
|---|---|
| The ledger lists the workers that have failed | A step and a notice for every retry of every dead publisher |
| The owner asks another worker over the mesh | A firewall that cuts a worker from publishers may well cut it from other workers |
| The chain goes round the workers, on each failure | Every step by another worker voids the owner's walk. A publisher's restart would cost a chain of a million advertisements two walks. |
| Workers list their failures in their heartbeats, and the next one probes before it takes over | Chosen |

A probe writes nothing, so a publisher that is down moves no chain. A list has 9 bytes a publisher, and the leader sends
the lists only when one has changed. The price is that every worker asks a silent publisher once a poll.

What the first design got wrong:

- **"Failed or not" is too coarse.** If one worker gets no head and the other lacks one block, both have failed, and the
  first would keep the chain. Only the second could find the later removal that supersedes the block. So there are
  grades, and the chain goes to the best.
- **A probe of the head alone** clears a worker that cannot get blocks, and the chain moves back and forth. A probe asks for
  the advertisement that the chain waits at, and its next entries.
- **A probe of blocks every time** fetched entries twice when a publisher returned (2 and 4 fetches, where a test wanted 1
  and 2). It now asks for them only if blocks were the trouble.
- **A block that takes minutes each time** would be fetched by probes and never by rounds. So an answer that is still
  awaited, like a rate limit, counts as a failure only after 5 minutes.
- **Naming a worker as soon as it fails where another has succeeded** would accuse one after every one-shot publish,
  which is up for 0.15 s. The worker that succeeds does the naming, after a second success 3 s later.

## One worker

A lone worker cannot tell a dead publisher from its own dead link. Never counting would make `--hide-after` useless on a
small index, so it counts a failure if another publisher has answered it since the last. With one worker and no publisher
that answers, providers are named as silent and never hidden. If every worker of several is cut off, an order does hide.

Silent providers are a notice and not a problem. Otherwise the README's own example would leave status unhealthy, and an
upgrade that waits for Healthy would never end.

## Workers that cannot reach the leader

Nodes in that position make a follower claim the lead. Doing the same for workers would let the two pull the lead back and
forth, every 10 s, at the cost of lookups. A follower passes their calls on instead, once a client has pinged it for a
second. The client needed no change, since it takes whoever answers its ping for the leader. The simulation passed
at once, and real processes stalled: steps travel on a second connection, which the follower took for another client.
The scenario `strand-workers` is therefore in the short schedule.

## An answer that hangs

A body had 50 s, and a lost one was retried once: 100 s without an error. Now a body must bring 16 KiB in each 10 s. A
plain idle limit would have failed publishers that send headers and then build the entries, so the second try goes on in
the background for its 50 s, as one that has not started does. With real processes a hanging head, advertisement and
entries each showed as `waiting` after 20.0 s. A test found that a head sent just fast enough took 144 s, since four places
are tried, so a head now has 10 s in all.

## Chains that 92966d8 had reset

That release dropped a reset provider's contexts and cursor, so nothing said which head was the newest. It did keep the
last head that it had followed. That is sound as the tip only if the chain had reached it, never forked, had no other
publisher and had not been read since. Other chains wait for `provider reset --forget`. A table of six histories by three
ways of upgrading found one more hole: a chain that had been read again from an old head has a tip, which lies before rows
that were never read again. A walk that meets such a row first is now given up, whatever it meets later.
