#!/usr/bin/env python3
# Shows that a TypeScript client with nine find URLs fails every lookup, for good, once the URL that it prefers and the next
# three are down, although five are healthy. Every lookup tries the same four, and only a success moves the preference.
# Here the first four of nine fronts stop, as when a zone is lost, under 90 clients that each chose a URL at random.
# CONTROL=1 stops three. Needs node 20 and, unless SRC/js/node_modules exists, npm.
from clients import *

SCRIPT = """
import { Hushdex } from './dist/index.js'
const [urls, cid] = process.argv.slice(2)
const clients = Array.from({ length: 90 }, () => new Hushdex({ index: urls.split(',') }))
const works = (client) => client.find(cid).then((records) => records.length === 1, () => false)
let before = 0
for (const client of clients) before += await works(client)
console.log(before)
await new Promise((resolve) => process.stdin.once('data', resolve))
const answered = clients.map(() => 0)
for (let round = 0; round < 20; round++) {
  for (const [i, client] of clients.entries()) answered[i] += await works(client)
  await new Promise((resolve) => setTimeout(resolve, 500))
}
console.log(answered.filter((n) => n === 0).length)
process.exit(0)
"""


def test():
    w = Workspace()
    js = js_client(w)
    open(os.path.join(js, "ask.mjs"), "w").write(SCRIPT)
    c = ready_index(w, "cluster", PORT, "--nodes", "3", "--fronts", "9")
    publish_as(c, "alice", "site", [cid_of("a")])
    node = subprocess.Popen(["node", "ask.mjs", ",".join(c.front_urls), cid_of("a")], cwd=js, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
    w.children.append(node)
    if node.stdout.readline().strip() != "90":
        raise SetupFailed("not every client found the content at first")
    for p, url in list(zip(c.fronts, c.front_urls))[: 3 if CONTROL else 4]:
        os.kill(p.pid, signal.SIGKILL)
        wait("the front to stop", lambda: request(url + "/health")[0] == 0)
    stuck = int(node.communicate("go\n", timeout=120)[0])
    return stuck > 0, "%d of 90 clients failed all of 20 lookups" % stuck


main(test)
