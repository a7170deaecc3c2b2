#!/usr/bin/env python3
"""A direct reader lists another index's providers, for content that its own index has removed.

MODE=urls (the default): a gateway and an app have three balancers' URLs, of which one leads to another index. They start while the
other two are down. Once all is mended, those that were told the name must answer, and go on answering while two of the URLs are down.
MODE=balancer: an app that cannot close connections, as in a browser, has seen two indexes behind its one URL.

CONTROL=1 leaves the second index out. Needs node 20."""

from clients import *
from readers import Balancer, app, gateway


def test() -> tuple[bool, str]:
    w = Workspace()
    js, kept, removed = js_client(w), cid_of("kept"), cid_of("removed")
    right, other = ready_index(w, "right", PORT, "--nodes", "3"), ready_index(w, "other", PORT + 100, "--nodes", "3")
    publish_as(right, "alice", "site", [kept])
    for cluster in right, other:
        publish_as(cluster, "alice", "old", [removed])
    w.run("publish", "--ingest", right.ingest_urls[0], "--dir", right.dir + "-alice", "--context", "old", "--remove")
    a, b = right.find_urls[0], (right if CONTROL else other).find_urls[0]

    if os.environ.get("MODE") == "balancer":
        one = Balancer(PORT + 81)
        ask = app(w, js, {"index": one.url, "asBrowser": True})
        for url in a, b, a, b:
            one.lead_to(url)
            ask(kept)
        wrong = until(lambda: ask(removed) == "found", 35, 0.5)
        return wrong, "the app listed removed content after it had seen both indexes: %s" % wrong

    balancers = [Balancer(PORT + 81), Balancer(PORT + 82), Balancer(PORT + 83, b)]
    urls = [each.url for each in balancers]
    readers = {"gateway": gateway(w, PORT + 80, "--index", ",".join(urls)), "app": app(w, js, {"index": urls})}
    expect = json.loads(right.admin("status", "--json", check=False).stdout)["name"]
    named = {"named gateway": gateway(w, PORT + 84, "--index", ",".join(urls), "--expect", expect), "named app": app(w, js, {"index": urls, "expect": expect})}
    wrong = [name for name, ask in (readers | named).items() if ask(removed) == "found"]

    def all_are_right() -> bool:
        wrong.extend(name for name, ask in readers.items() if ask(removed) == "found" or ask(kept) == "nobody")  # these may refuse
        return all((ask(kept), ask(removed)) == ("found", "nobody") for ask in named.values())

    for each in balancers:
        each.lead_to(a)
    available = until(all_are_right, 10, 0.5)
    for each in balancers[:2]:
        each.lead_to()
    available = available and not until(lambda: not all_are_right(), 3, 0.2)
    return bool(wrong) or not available, "listed removed content: %s; answered once mended, also with two URLs down: %s" % (wrong, available)


main(test)
