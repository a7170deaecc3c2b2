package main

import (
	"fmt"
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
	if s > 0 {
		return s, nil
	}
	memory, err := process.Memory()
	if err != nil {
		return 0, fmt.Errorf("cannot tell how much memory there is, so give --cache-mib: %w", err)
	}
	return share(memory), nil
}

// defaultCacheSize leaves 2 GiB for the rest of the process, and a quarter of what remains for the system and for growth.
func defaultCacheSize(memory uint64) cacheSize {
	mib := cacheSize(memory >> 20)
	return max((mib-2048)*3/4, mib/4, 1)
}

// defaultTableCacheSize is a catalog member's. It leaves most memory to the page cache, which holds the same blocks compressed.
func defaultTableCacheSize(memory uint64) cacheSize { return cacheSize(memory>>20) / 4 }
