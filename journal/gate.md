# Status as a gate

The manual said to wait for `Healthy` after each restart. Two scripts showed that this was not safe. Status stayed `Healthy` beside a front or worker whose new program had failed to start (`operator/healthy-after-failed-restart`). And a roll that obeyed it stalled lookups if fronts came back at new addresses (`clients/fronts-at-new-addresses-stall-lookups`). `Healthy` was also too strict as a gate: one dead spare or a late archive would have stopped a roll for good.

## What `can-stop` asks

It asks only whether enough remains of each team that the stop touches. These lost:

- *No problems at all.* With Kubernetes all roles roll at once, and new workers report a stall until the version rises, so the roll would wait for itself.
- *Yes if the process is down already.* For 2 s a new leader has not heard from nodes that run, and would have said yes to two of a group. So the state of those to be stopped is ignored.
- *A lock in the log,* so that two askers cannot both get a yes. It needs a new record, which an upgrade from ab2859b0 cannot have, and an expiry. A stopping process is reported at once instead, which leaves the gap between the yes and the signal.
- *Inferring a zone from the host.* That is a guess. A process without a zone counts as in every zone.

Members' zones come from the probe that status already sent to each, so nothing new is logged or sent between members.

### Where the first version said yes wrongly

| What was left | What followed the stop | Now |
|---|---|---|
| A follower that lacked 500,000 hashes, on a link of 0.5 MB/s. It was neither copying the table nor slowing the leader, so it had no trouble to report. | Nothing was acknowledged in 15 s. | It must reach the position of the roll call within 2 s. |
| Two followers whose archive was not mounted. They try it only while changes wait. | Nothing was acknowledged in 20 s. | They try it when asked. |
| A worker of the new release, while the nodes were still old | Nothing was acknowledged in 10 s. | The last old worker goes last. |

`operator/can-stop-counts-unfit-member` shows the first two. *Trying the archive all the time* would let status name such a member too, but costs requests to the store for ever. The 2 s are spent only if the stop takes a member and one is in doubt.

A leader of ab2859b0 cannot tell the workers' versions. Under it, a new worker is recognised only once it leaves a chain to another.

## Who is expected

The log already listed fronts, workers and spares, and dropped each on SIGTERM. The fix deletes that. A new name still takes the place of a front or worker that is down, as it did, and now also of one that is stopping: a replacement that started within 2 s would otherwise have left a problem behind. Exporters were only in the leader's memory, and got a list.

I first made every missing spare a problem. Three scripts that expect `Healthy` beside a dead one then failed, as operators' scripts would. So a spare that dies gets a notice, and one that was stopped is a problem. The log can record the difference only once the version has risen. Before that, an election turns the problem into a notice, and the rise still waits for the spare.

A drained node becomes a spare, and the manual says to stop it. To keep that from being a problem, the node reports whether it has been in a group since it started. The leader could not know that after an election, and the list's format is frozen until the version rises. If such a node is killed and the leader then changes, it has to be forgotten by hand.

## How long to fail `/ready`

It was 200 ms. HAProxy's and Kubernetes' defaults need three checks.

- *A fixed 10 s* would be added to every stop in the tests and in `up`, and is all that `docker stop` allows.
- *Only off loopback* is wrong for a balancer on the same machine.
- *Learning the period from the checks* won. An address counts after four checks have passed, since a wait for a start ends at the first. Its period is the second longest of its last eight gaps: two balancers behind one address make short gaps, and a person makes one long one.

A balancer that has checked fewer than four times is not waited for. A reader who asks for `/ready` can lengthen a stop, up to 20 s.

## A new address

In the script all three names led nowhere at once, so no change to the client could have helped. The layout could carry IP addresses, but that would bypass the operator's DNS and certificates. So the server connects to its own URL, and is a problem until that works. This is kept out of `/ready`, since Kubernetes may publish a name only once its pod is ready. With that, none of 640 lookups failed or took over 0.01 s.

I took that for the end of it, but with two fronts in place of three the slowest lookup still took 1.0 s. The second front stopped before the gateway had gone back to the first. So a server whose name was late waits as long again, and at least 4 s, which also allows for other resolvers. With two fronts the slowest of 740 lookups then took 0.01 s. A resolver that has cached the old address for longer still is not covered.
