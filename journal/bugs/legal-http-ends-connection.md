# Legal HTTP ended or stalled a sound connection

**Found by** a model that did not write the code. `guards/legal-http-ends-connection` showed the first two, and the rest came from reading.

| How it showed | Cause | Fix |
|---|---|---|
| A late empty line ended an idle connection after 10 s. | It started the next request's clock. | Empty lines are dropped before a request begins. |
| Two HPACK size updates ended the connection. | The decoder in x/net takes one in each block. | The first goes to the decoder as a block of its own. Both must begin in the header's first frame. |
| Uploads could stall after GOAWAY. | The bodies of refused streams were not given back to the window. | Flow is counted before any frame is dropped. |
| A half-sent frame was kept for 2 minutes. | Only headers started the clock. | Every frame does. |
| One unread stream ended a busy connection. | The limit of 30 s was the connection's. | If other requests have been answered since, only the unread streams are reset. |
| All readers behind a proxy that adds ports to X-Forwarded-For had one share. | Such a hop did not parse. | One parser takes ports and brackets, for shares and for metrics. |

**Cost.** One more reading of the clock for each frame that is no header.

**Tests.** `internal/web/legal_test.go`, `TestNoUnfinishedRequestOutlastsItsTime`, `TestWhoseRequestItIs`.
