//go:build unix

package publisher

import (
	"bufio"
	"fmt"
	"os"
	"os/exec"
	"strconv"
	"strings"
	"sync"
	"syscall"
	"testing"

	"github.com/multiformats/go-multihash"
)

// TestWriter is a process that publishes until it is killed. It prints each advertisement that is saved, and each context that is not.
func TestWriter(t *testing.T) {
	dir := os.Getenv("WRITER_DIR")
	if dir == "" {
		t.Skip("another test starts it")
	}
	p := must(Open(Config{Dir: dir, Ingest: os.Getenv("WRITER_INGEST"), URL: "http://provider.example"}))
	if limit := must(strconv.ParseUint(os.Getenv("WRITER_FILE_SIZE"), 10, 64)); limit > 0 {
		must(0, syscall.Setrlimit(syscall.RLIMIT_FSIZE, &syscall.Rlimit{Cur: limit, Max: limit}))
	}
	var callers sync.WaitGroup
	for caller, size := range []int{1, 1, 3, 600} {
		callers.Go(func() {
			for n := 0; ; n++ {
				hashes := make([]multihash.Multihash, size)
				for i := range hashes {
					hashes[i] = hashOf(os.Getpid()<<20 + n*size + i)
				}
				context := fmt.Sprint(os.Getpid(), "/", caller, "/", n)
				if ad, err := p.Add(t.Context(), []byte(context), []byte{0x80, 0x12}, hashes...); err == nil {
					fmt.Println("saved", ad)
				} else {
					fmt.Println("failed", context)
				}
			}
		})
	}
	callers.Wait()
}

// runWriter kills a TestWriter after so many lines, and returns all that it has printed.
func runWriter(cfg Config, lines int, fileSize int64) (said []string) {
	writer := exec.Command(os.Args[0], "-test.run=^TestWriter$")
	writer.Env = append(os.Environ(), "WRITER_DIR="+cfg.Dir, "WRITER_INGEST="+cfg.Ingest, fmt.Sprint("WRITER_FILE_SIZE=", fileSize))
	output := bufio.NewScanner(must(writer.StdoutPipe()))
	must(0, writer.Start())
	for output.Scan() {
		if said = append(said, output.Text()); len(said) == lines {
			must(0, writer.Process.Kill())
		}
	}
	_ = writer.Wait()
	return said
}

func TestWritersThatAreKilledOrOutOfSpaceLoseNothingSaved(t *testing.T) {
	t.Parallel()
	dir := t.TempDir()
	reader := openFor(t, dir, nil)
	var said []string
	for turn := range 8 {
		var room int64 // the second writer's files may hardly grow, so that its writes stop half way
		if info, err := os.Stat(reader.chain.dir + "/packs/000001.pack"); err == nil {
			room = info.Size()
		}
		var first []string
		var running sync.WaitGroup
		running.Go(func() { first = runWriter(reader.cfg, 56+3*turn, 0) })
		said = append(said, runWriter(reader.cfg, 30, room+10_000)...)
		running.Wait()
		said = append(said, first...)
		must(reader.Head())
	}
	for _, p := range []*Publisher{reader, openFor(t, dir, nil)} {
		must(0, p.Check())
		inChain, outcomes := map[string]bool{}, map[string]int{}
		for ad, err := range p.chain.advertisements() {
			inChain[must(ad, err).CID.String()], inChain[string(ad.ContextID)] = true, true
		}
		for _, line := range said {
			outcome, name, _ := strings.Cut(line, " ")
			if outcomes[outcome]++; inChain[name] != (outcome == "saved") {
				t.Errorf("a writer said %q, and the chain disagrees", line)
			}
		}
		if len(outcomes) != 2 || outcomes["saved"] < 500 || outcomes["failed"] == 0 {
			t.Errorf("the outcomes are %v", outcomes)
		}
	}
}
