# A burst of lookups on a narrow link

Twenty relayed answers are 330 kB: 7 s at 400 kbit/s, and 21 s at 128. No schedule fits that into a timeout of 5 s, and both clients made it worse by asking again after each second of silence.

`clients/burst-on-narrow-link` limits loopback with a token bucket and a queue of 1 s or 0.2 s. It has no base delay, since the machine's kernel lacked netem. The relay has TLS. Each figure is one run.

| Found of 20, at 128 kbit/s through a relay | `find` | Gateway | Node | Helia |
|---|---|---|---|---|
| f9691e9's timeouts | 2 | 3 | 0 | 2 |
| 1. The timeout grows by the lag, and a copy waits up to 2 s past it | 1 | 4 | 0 | 20 |
| 2. Handshakes are rationed | 18 | 18 | 3 | |
| 3. Both allow twice the lag, and Node keeps to four lookups | 20 in 36 s | 20 in 35 s | 20 in 52 s | 20 in 38 s |
| 4. One copy for a silent burst, and 2.5 times the lag | 20 in 22 s | 20 in 37 s | 20 in 23 s | 20 in 24 s |

Directly, 7 or 8 were found at first, and all from step 1 on.

## The lag

The lag of a lookup is the longest that any answer has been on its way since that lookup began. It is taken from bytes as they arrive.

| Other option | Why not |
|---|---|
| A longer timeout | A dead index would take as long to report, and the copies still multiply the traffic. |
| Any arriving byte puts off every timer | A busy client always has some, so a lookup at a dead front would never be repeated. The lag of quick answers is zero. |
| A small fixed number of lookups at once | It slows every fast link, most of all a far one. |
| Less padding | The relay would then name 26% of single lookups, and not 2.4%. |

A timeout that the user gives stays a hard bound.

## What we had not expected

- **Handshakes alone filled the link.** net/http dials for each request of a cold burst although HTTP/2 needs one connection, and Node has only HTTP/1.1. No answer's byte came within 5 s, so there was no lag to see. Go now lets two requests wait for a connection, and one more for each connection of HTTP/1.1. Node starts with four lookups. Letting the rest go at the first byte (step 2) only moved the storm, so it waits for an answer that is quick. Browsers ration connections themselves.
- **Allowing the lag once was too little.** After a loss, TCP was silent for over 5 s with the link still busy.
- **Twice the lag is a knife's edge.** In one queue, the second answer comes at exactly twice the time of the first.
- **The first byte comes late.** A TLS record of 16 KiB takes over a second at 128 kbit/s, and shows nothing until it is whole. So all twenty were repeated at 1 s: 37 to 80 requests. Now one is repeated for all, and the rest follow when that is answered: 20 to 23 requests. A gateway whose first answer comes just within the second still sends up to 38.

A slow server looks just like a narrow link. The Go router keeps a lag for each target, and hedges only to one that has none. The TypeScript client repeats one lookup as a trial, and the others follow if that is quick.

## Costs

At 100 Mbit/s, with f9691e9 and the new code run in turn three times on a busy machine, a burst took as long as before in Go and in Chromium. A cold relayed `find` took 0.09 to 0.12 s, from 0.14 to 0.22. A whole Node process with a relay took 0.38 to 0.66 s, from 0.29 to 0.55, which includes [X25519 in JavaScript](old-runtimes.md).

- Directly, where answers take over 400 ms, a lookup among others is repeated after 2.5 times that, and not after 1 s.
- In Node, a client's first burst over HTTPS waits for one round of answers, or through a relay for one test of the link.
- A server that drips bytes can hold a direct lookup for a minute. A relay takes in the whole response first, so there it cannot.

A test with one dripping server among three found two faults in the TypeScript client. Its comparison of the URLs grew with that server's own lag, and held up the first lookups for 43 s. That wait is fixed again. And an answer whose first piece had under four bytes was never judged too slow, so its lookup failed with two sound servers at hand, as at f9691e9.

Through a relay, steps 1 to 4 let the index [link a reader's lookups](bugs/retries-link-lookups.md), and were changed.

After that, Node found 5 or 6 of 20 at 128 kbit/s in four runs of five. A lookup that waited for its turn could send only for 7.25 s, unless another that had waited was answered by then. The first four lookups' answers did not count. They do now, still only once the relay's own test has shown a narrow link. All 20 were then found in eight runs of eight, in 26 to 30 s.
