# Upgrading loaded clusters of every release

## The problem

What a release stored must open whole in this program. This upgrade also rewrites data, since it converts contexts to small ones. The existing scripts aim at single cases, with a few hashes, and read with today's `find` alone.

## The check

[`operator/upgrade-loaded-cluster`](../test/finds/operator/upgrade-loaded-cluster.py) has a release's own program start three members, two workers, six nodes and, if it has them, a front. 24 providers send 9,600 random advertisements with 33,000 hashes. Their contexts start with 1 to 400 hashes, and some have 15, 16 or 17. They grow, get new metadata, are removed and return. Providers move, share hashes and list extended providers. One is denied, and 200 hashes are taken down where the release can do that.

The providers then stop, and the cluster is upgraded by the changelog's steps. Each answer's providers, contexts, metadata and addresses are compared with a model:

1. Under the release, with its own `find`, which checks the model.
2. After the upgrade, with one node down, so that the conversion waits.
3. In the middle of the conversion, which is held there by killing that node again.
4. After a crash of every process, while the conversion goes on.
5. After the conversion, and again after a restart.
6. After the denied provider and half of the takedowns are allowed again.
7. After the providers have returned, and sent 2,400 more advertisements, also for their old contexts.
8. After the release's backup is restored with `--reindex`.

`find`, both today's and that of f9691e9, asks for every hash each time. The other readers of both versions ask for a sample, and with `FULL=1` for every hash after the conversion. They are `find` through a relay, a gateway, a gateway through a relay, and the Go and TypeScript clients. Format `ipni` adds go-libipni's reader. The gateways and relays run through all of it without a restart. A lookup that ends in an error is tried again after 2 s, and after 5 s more.

## Results

On commit c608507f, no answer was wrong, and none stayed unanswered:

| Release | Format | Stopped by | Under way | Answers compared |
|---|---|---|---|---|
| 92966d8 | compact | SIGTERM | | 605,377 |
| 92966d8 | ipni | SIGKILL | | 607,480 |
| 1f2b03a | compact | SIGTERM | | 932,373, with `FULL=1` |
| 1f2b03a | ipni | SIGKILL | | 607,476 |
| 202b94c | compact | SIGKILL | `reset` | 605,428 |
| 202b94c | ipni | SIGTERM | | 607,477 |
| f9691e9 | compact | SIGKILL | `reset --forget` | 607,091 |
| f9691e9 | ipni | SIGTERM | `reset` | 968,904, with `FULL=1` |

The other six passed with `FULL=1` on 27f88b79, and all eight passed without it on bd813381. In 2 of those 22 runs the conversion ended before the dead node was noticed, so steps 3 and 4 met a finished one. That includes the second row above. In the others it was held at 4,078 contexts.

Explicit errors came only just after the reindex, and passed on a retry. The relay of f9691e9 gave 502 in every run, and today's gateway gave a few 503s in 11. Their causes were not traced.

## The model was wrong once

Its first version found 43 differences under each of 92966d8 and 1f2b03a. A provider had listed itself as an extended provider, with its address, and had moved since. After the upgrade, answers had the right record, and also one with the address from that list. The release's own client had left that one out.

[That was decided earlier](dialable-answers.md#a-provider-in-its-own-list): later releases store such an entry without addresses, and an older one shows what the provider signed until it sends a new list. The model now requires that record, for those two releases, from the upgrade on. A reindex keeps it, since the backup has the list.

## Not covered

The clusters are small, and each is upgraded once, not through each release in turn. Nothing is ingested during the conversion. A backup is restored only with `--reindex`. While a reset is under way and its provider is down, that provider's records may be missing, and must be exact only once it has returned.
