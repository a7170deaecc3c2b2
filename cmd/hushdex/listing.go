package main

import (
	"bufio"
	"encoding/json"
	"io"

	"github.com/spf13/cobra"
)

func addJSONFlag(cmd *cobra.Command, usage string) *bool {
	return cmd.Flags().Bool("json", false, usage)
}

// writeJSONLines writes one line for each item.
func writeJSONLines[T any](out io.Writer, items []T) error {
	buffered := bufio.NewWriter(out)
	lines := json.NewEncoder(buffered)
	for _, item := range items {
		if err := lines.Encode(item); err != nil {
			return err
		}
	}
	return buffered.Flush()
}
