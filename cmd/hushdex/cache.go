package main

import (
	"fmt"
	"log/slog"
	"strconv"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/platform/process"
)

// A cacheSize is the value of --cache-mib, which is 0 unless that is given.
type cacheSize int64

// addCacheFlag takes what the usage says of the default.
func addCacheFlag(command *cobra.Command, fallback string) *cacheSize {
	size := new(cacheSize)
	command.Flags().Var(size, "cache-mib", "`MiB` of memory for entries and records that were read from disk"+fallback)
	return size
}

func (s *cacheSize) Type() string   { return "int" }
func (s *cacheSize) String() string { return strconv.FormatInt(int64(*s), 10) }

func (s *cacheSize) Set(text string) error {
	const most = 1 << 24
	n, err := strconv.ParseInt(text, 10, 64)
	if err != nil || n < 1 || n > most {
		return fmt.Errorf("want a whole number of MiB from 1 to %d", most)
	}
	*s = cacheSize(n)
	return nil
}

// orDefault returns the size that was given, or else what suits this machine or container.
func (s cacheSize) orDefault() (cacheSize, error) {
	return s.or(defaultCacheSize)
}

// or returns the size that was given, or else a share of the machine's or container's memory.
func (s cacheSize) or(share func(memory uint64) cacheSize) (cacheSize, error) {
	switch memory, err := process.Memory(); {
	case err != nil && s == 0:
		return 0, fmt.Errorf("cannot tell how much memory there is, so give --cache-mib: %w", err)
	case s == 0:
		return share(memory), nil
	case err == nil && s > largestCacheSize(memory):
		slog.Warn("using a smaller cache than --cache-mib, which this machine or container cannot hold", "mib", largestCacheSize(memory), "memory_mib", memory>>20)
		return largestCacheSize(memory), nil
	}
	return s, nil
}

// largestCacheSize leaves the 640 MiB that a node can need during a bulk load, or three quarters of a small container.
func largestCacheSize(memory uint64) cacheSize {
	mib := cacheSize(memory >> 20)
	return max(mib-640, mib/4, 1)
}

// defaultCacheSize leaves 2 GiB for the rest of the process, and a quarter of what remains for the system and for growth.
func defaultCacheSize(memory uint64) cacheSize {
	mib := cacheSize(memory >> 20)
	return max((mib-2048)*3/4, mib/4, 1)
}

// defaultTableCacheSize is a catalog member's. It leaves most memory to the page cache, which holds the same blocks compressed.
func defaultTableCacheSize(memory uint64) cacheSize { return cacheSize(memory>>20) / 4 }
