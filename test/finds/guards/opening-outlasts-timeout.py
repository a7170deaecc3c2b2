#!/usr/bin/env python3
"""In a busy program, one lookup of the Go client returns long after its Timeout, since the opening of an answer has no deadline (R4).

A hash has 8,000 contexts. A program on two threads, with BUSY (default 8) goroutines that compute, looks it up with AllContexts and a
Timeout of 1 s, one lookup at a time. Each must end, well or badly, within twice that. CONTROL=1 asks for the default answer. Needs Go.
"""

from kit import *

READER = """package main

import ("context"; "crypto/sha256"; "encoding/hex"; "fmt"; "os"; "strconv"; "time"; "github.com/hushdex/hushdex/client")

func main() {
	hash, _ := hex.DecodeString(os.Args[2])
	busy, _ := strconv.Atoi(os.Args[3])
	for range busy {
		go func() { for sum := sha256.Sum256(nil); ; { sum = sha256.Sum256(sum[:]) } }()
	}
	c, err := client.New([]string{os.Args[1]}, client.Options{Timeout: time.Second, AllContexts: os.Args[4] == "True"})
	if err != nil { panic(err) }
	for range 4 {
		began := time.Now()
		records, err := c.Find(context.Background(), hash)
		fmt.Printf("%.2f s: %d records, %v\\n", time.Since(began).Seconds(), len(records), err)
	}
}
"""


def test():
    cluster = Cluster()
    reader = os.path.join(cluster.root, "reader")
    with open(reader + ".go", "w") as f:
        f.write(READER)
    subprocess.run(["go", "build", "-o", reader, reader + ".go"], cwd=os.environ["SRC"], check=True)
    start_closed(cluster)
    worker, p, popular = cluster["worker-0"].port, RawPublisher(PORT + 30), mh(b"popular")
    allow(cluster, p.key)
    entries = p.put(cbor({"Entries": [popular]}))
    for _ in range(8000):
        p.head = p.put(cbor(p.fields(entries, os.urandom(8))))
    p.set_head(p.head)
    p.announce(worker)
    if not acknowledged(worker, p.head, 90):
        raise SetupFailed("the content was not ingested")

    def read(busy, every):
        argv = [reader, "http://127.0.0.1:%d" % cluster["node-0"].port, popular.hex(), busy, str(every)]
        lines = subprocess.run(argv, env=os.environ | {"GOMAXPROCS": "2"}, capture_output=True, text=True, check=True).stdout.splitlines()
        print("%s busy, all contexts %s: %s" % (busy, every, lines), flush=True)
        return [float(line.split()[0]) for line in lines]

    read("0", True)
    took = read(os.environ.get("BUSY", "8"), not CONTROL)
    return max(took) > 2, "with a Timeout of 1 s, lookups took %s s" % took


main(test, join_threads=False)
