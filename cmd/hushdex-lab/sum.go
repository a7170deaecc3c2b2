package main

import (
	"encoding/json"
	"fmt"
	"os"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/lab/load"
	"github.com/hushdex/hushdex/internal/synth"
)

func init() {
	cmd := &cobra.Command{
		Use:   "sum RECORD...",
		Short: "Judge the readers of many machines together",
		Long: `Adds up, second by second, the files that "hushdex-lab load --record" wrote on each
machine, and says whether all of them together held their rate.`,
		Args: cobra.MinimumNArgs(1),
	}
	streamFile := cmd.Flags().String("stream", "", "`file` with the output of 'hushdex-lab play stream', to judge ingestion too")
	cmd.RunE = func(cmd *cobra.Command, paths []string) error {
		records := make([]load.Record, len(paths))
		for i, path := range paths {
			if err := readJSON(path, &records[i]); err != nil {
				return err
			}
		}
		result, err := load.Sum(records)
		if err != nil {
			return err
		}
		acknowledged := 1.0
		if *streamFile != "" {
			var played struct{ Parts []synth.Ingestion }
			if err := readJSON(*streamFile, &played); err != nil {
				return err
			}
			var offered, overdue uint64
			for _, part := range played.Parts {
				offered, overdue = offered+part.Offered, overdue+part.Overdue
			}
			if offered == 0 {
				return fmt.Errorf("%s tells of no stream", *streamFile)
			}
			acknowledged -= float64(overdue) / float64(offered)
		}
		report := result.Report("sum", acknowledged)
		report["readers"], report["acknowledged_share"] = len(records), acknowledged
		return finish(cmd, report, uint64(result.Total.Wrong))
	}
	root.AddCommand(cmd)
}

func readJSON(path string, v any) error {
	data, err := os.ReadFile(path)
	if err != nil {
		return err
	}
	if err := json.Unmarshal(data, v); err != nil {
		return fmt.Errorf("%s: %w", path, err)
	}
	return nil
}
