# The Helm chart

## The problem

A group needs two of its three nodes, and a node must know its zone. Kubernetes tells a pod its machine's name but not its zone, and it restarts pods by rules that know nothing of groups. No container could run on the machine where this was built.

## Zones

| Option | Outcome |
|---|---|
| A StatefulSet for each zone, with `--zone` written in | An upgrade rolls all StatefulSets at once, and so may stop all three nodes of a group. Preventing that takes an operator of our own, or `OnDelete` and a script. Not built. |
| The pod's own topology label, by the downward API | It is off by default in Kubernetes 1.34. A missing label gives an empty zone, which means a zone of its own, so groups would silently share zones. Not built. |
| **One StatefulSet, and an init container that reads the machine's label** | Kubernetes rolls one pod at a time by itself, and one disruption budget covers all zones. A missing label stops the pod. |

The cost is a ClusterRole, and an upgrade whose time grows with the number of nodes. `hushdex kubernetes-zone` is one GET, so it needs no client library. It writes a file for `--config`, which is why the chart passes all other settings as flags. Those also fail when they are mistyped, as variables would not.

## Keeping lookups and plaintext on different machines

The first draft used pod anti-affinity between the two sides, which needs no labels. But the scheduler places pods one by one. With two machines in a zone, it can put members on both, and the zone's node then never fits. It also lets one machine see both sides in turn. The chart asks for a label on the read side's machines instead. That draft was replaced before it ran.

## What Kubernetes does not wait for

`test/kube` asks `hushdex can-stop` whenever Kubernetes has decided to stop a server. One run with both of the following taken out shows what each does:

| Without | What happened |
|---|---|
| The wait for DNS before a pod is ready (`dnsCacheSeconds: 0`) | `can-stop` said no to 5 stops. Each time, the pod before was ready while its name still led to its old address, or the catalog had not yet seen it. With a cache of only 5 s no lookup failed, and CoreDNS usually caches for 30. |
| The hook that runs `hushdex status` before an upgrade | The StatefulSet restarted its last node while the first was paused. |

The test later failed when `can-stop` began to give a late name twice its time. The chart's wait for nodes and fronts was doubled to match.

The wait is the readiness probe's initial delay and not `minReadySeconds`, because a disruption budget looks only at readiness. `OrderedReady` would make the hook needless, but a new cluster could not start under it: no member is ready before most are running.

A `preStop` hook that runs `can-stop` was rejected. It would put the admin credential on the read side, and a pod that is being deleted cannot refuse.

## Testing it

The choice was between rendering the templates and starting their commands from a script, or playing the kubelet under a real control plane. The second takes about 800 lines, and lets the real scheduler, StatefulSet controller, eviction API and Helm decide what stops when. That is where a chart's mistakes are.

One run on four cores, with three readers at 100 lookups a second each, beside ingestion:

| Event | Time | Lookups | Wrong, failed or refused |
|---|---|---|---|
| An upgrade of all 15 pods | 41 s | 12,282 | 0 |
| Eight evictions | 26 s | 7,916 | 0 |
| A second group | 13 s | 3,900 | 0 |

The first run failed for the test's own fault: it ran `can-stop` in the admin pod while that was being replaced.
