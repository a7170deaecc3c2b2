// Command replay shows whether two builds of the ledger behave alike. README.md says how.
package main

import (
	"context"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"runtime"

	"github.com/spf13/cobra"
	"golang.org/x/sync/errgroup"

	"github.com/hushdex/hushdex/internal/catalog/ledger/tape"
)

func main() {
	root := &cobra.Command{Use: "replay", SilenceUsage: true}
	generate := &cobra.Command{Use: "generate TAPES", Short: "Add generated tapes to a folder", Args: cobra.ExactArgs(1)}
	first, count := generate.Flags().Uint64("from", 1, "the first seed"), generate.Flags().Int("count", 2000, "how many tapes")
	after := generate.Flags().String("after", "", "go on from recorded tapes whose paths match this `pattern`")
	generate.RunE = func(_ *cobra.Command, args []string) error { return generateTapes(args[0], *after, *first, *count) }
	plant := &cobra.Command{Use: "plant TAPES RESULTS FILE...", Short: "Plant changes in Go files, one at a time, and check each", Args: cobra.MinimumNArgs(3)}
	seed, changes := plant.Flags().Uint64("seed", 1, "chooses the changes"), plant.Flags().Int("count", 24, "how many changes")
	plant.RunE = func(_ *cobra.Command, args []string) error {
		return plantChanges(args[0], args[1], args[2:], *seed, *changes)
	}
	root.AddCommand(generate, plant, &cobra.Command{
		Use: "play TAPES RESULTS", Short: "Play a folder of tapes, and write the results to another", Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error { return play(args[0], args[1]) },
	}, &cobra.Command{
		Use: "check TAPES RESULTS", Short: "Play the tapes, and fail at the first difference from those results", Args: cobra.ExactArgs(2),
		RunE: func(_ *cobra.Command, args []string) error { return check(args[0], args[1]) },
	}, &cobra.Command{
		Use: "settle TAPES", Short: "Replace each restore in the tapes by the table that it leaves", Args: cobra.ExactArgs(1),
		RunE: func(_ *cobra.Command, args []string) error { return settle(args[0]) },
	})
	if root.Execute() != nil {
		os.Exit(1)
	}
}

// inParallel calls do for 0 up to n, until one fails.
func inParallel(n int, do func(i int) error) error {
	group, ctx := errgroup.WithContext(context.Background())
	group.SetLimit(runtime.GOMAXPROCS(0))
	for i := 0; i < n && ctx.Err() == nil; i++ {
		group.Go(func() error { return do(i) })
	}
	return group.Wait()
}

func generateTapes(dir, after string, first uint64, count int) error {
	starts, err := filepath.Glob(after)
	if err := errors.Join(err, os.MkdirAll(dir, 0o700)); err != nil {
		return err
	} else if after != "" && len(starts) == 0 {
		return fmt.Errorf("no tape matches %s", after)
	}
	return inParallel(count, func(i int) (err error) {
		var start []tape.Event
		if after != "" {
			folder, name := filepath.Split(starts[i%len(starts)])
			if start, err = tape.ReadFile(os.DirFS(filepath.Clean(folder)), name); err != nil {
				return err
			}
		}
		seed := first + uint64(i)
		return tape.WriteFile(filepath.Join(dir, fmt.Sprint("seed-", seed)), tape.Generate(seed, start))
	})
}

// eachTape calls do for the tapes in a folder, until one fails.
func eachTape(dir string, do func(name string, events []tape.Event) error) error {
	files, err := os.ReadDir(dir)
	if err != nil {
		return err
	} else if len(files) == 0 {
		return fmt.Errorf("%s has no tapes", dir)
	}
	return inParallel(len(files), func(i int) error {
		events, err := tape.ReadFile(os.DirFS(dir), files[i].Name())
		if err == nil {
			err = do(files[i].Name(), events)
		}
		if err != nil {
			return fmt.Errorf("tape %s: %w", files[i].Name(), err)
		}
		return nil
	})
}

func play(tapes, results string) error {
	if err := os.MkdirAll(results, 0o700); err != nil {
		return err
	}
	return eachTape(tapes, func(name string, events []tape.Event) error {
		return os.WriteFile(filepath.Join(results, name), tape.NewPlayer().PlayAll(events), 0o600)
	})
}

func check(tapes, results string) error {
	return eachTape(tapes, func(name string, events []tape.Event) error {
		want, err := os.ReadFile(filepath.Join(results, name))
		if err != nil {
			return err
		}
		return tape.NewPlayer().Check(events, want)
	})
}

// settle prepares tapes for a later release, whose restores bring a table to its own rules.
func settle(tapes string) error {
	return eachTape(tapes, func(name string, events []tape.Event) error {
		player := tape.NewPlayer()
		for i, e := range events {
			if player.PlayAll(events[i : i+1]); e.Kind == tape.Reindex || e.Kind == tape.KeepPolicy || e.Kind == tape.LeaveOut {
				events[i] = tape.Event{Kind: tape.Load, Rows: tape.RowsOf(player.Table())}
			}
		}
		return tape.WriteFile(filepath.Join(tapes, name), events)
	})
}
