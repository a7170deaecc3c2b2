# A look-up outlives the dial that began it

## The problem

With members that go by names, one silent name server of three stopped the whole cluster (`catalog/silent-name-server-stops-cluster`). A resolver waits 5 s before it asks the next server. The mesh allows 3 s for a connection, and Go ends a look-up with its last caller. So each try began again at the silent server.

The same held for streams to nodes (3 s), the relay (1 s), and the workers' probes of each other's URLs. Fetching (10 s) got past one silent server, and not two.

## Options

| Option | Verdict |
|---|---|
| Longer limits | Not built. They also decide how soon a dead host is passed over, and no limit is enough: each search domain and each silent server adds 5 s. |
| Resolve outside the limit | Not built. Idle connections close after 15 s, so each election would begin with 5 s of silence. |
| Our own resolver, which asks all servers at once | Not built. It would bypass the system's, and with it split DNS and the order that the operator chose. |
| **Let the look-up run on, and keep its answer** | Chosen, as package `dial`. |

Every dial still asks. It uses the last answer, of up to a day ago, only if no new one comes within 250 ms, or the servers fail. "No such name" deletes it. So a process that has once reached a peer also gets over the loss of all name servers. The worker's guard sees every address, as before.

The price is 60 lines that choose among a name's addresses, since a `net.Dialer` cannot be given them.

## What went wrong

With that, the servers all worked, and `hushdex status` still exited with 1. A command has no later try, and its probes of the members allow 2 s. Commands now wait for the first name to resolve before their clocks start.

## What is left

`hushdex find` does not wait so, since behind a proxy it must look up no name. With a silent server it needs a `--timeout` of over 5 s. Connections of libp2p use its own resolver, with longer limits.

**Checked on a real worker.** Its publisher's name moved behind a name server that took 0.6 s, while the old address gave 404: the advertisement took 1.5 s. The name then moved to loopback, and the worker made no request there, with a fresh answer or a remembered one.
