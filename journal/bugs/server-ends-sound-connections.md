# An overloaded server ended sound connections under their requests

**Found by** a model that did not write the code. The causes come from reading.

**How it showed.** On starved cores, `tools/overload-empties-stock-answers` once gave 3 "nobody" in 144,000, from broken connections. Three more runs did not repeat it, so we do not know which cause it was.

**Causes.**

- The time limits counted the server's own delays. A request that it had left half read for 10 s was taken for a slow client's. An "idle" connection could have a request in the kernel's buffer.
- At the limit on connections, one whose first request was still unread counted as idle. The script opens 16,000, and with 20,000 descriptors the limit is 15,000.
- Out of descriptors, the server closed a hundredth of its connections every 10 ms, busy or not.

**Fix.** The socket says whether the server is waiting for the client, and only that time counts. Out of descriptors, only quiet connections are closed. At the limit, new connections wait unless one is idle, or an address has over eight. Such an address loses its idle connections first, then those that have had an answer, on which clients repeat a GET, and its first requests last.

**A fourth cause,** found later by noting each failed request's error. One run in four gave 85 "nobody", all from resets of connections that had had no answer. A starved client takes over a second between its dial and its request, so the connection counted as idle, and went first. Such a connection now goes after all of its address's that have had an answer. Four runs then had no failed request, with 5,600 to 6,800 connections closed in each. That is too few runs to show a rate, and the test pins the order.

**What is left.** One address that fills the server with first requests still loses some. Making it wait would stall the listener for everyone, since the kernel has one queue for all addresses.

**Cost.** One system call for each connection, each time that a full server makes room.

**Tests.** `internal/web/limits_test.go`.
