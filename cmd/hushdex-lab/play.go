package main

import (
	"time"

	"github.com/spf13/cobra"

	"github.com/hushdex/hushdex/internal/synth"
)

func init() {
	var cue synth.Cue
	cmd := &cobra.Command{
		Use:   "play stream|uploads|huge|huge-removal|replay --publishers URLs",
		Short: "Have running providers play a script",
		Long: `Has "hushdex-lab providers --stay" play a script, waits until it is acknowledged, and
reports what each part saw ingested meanwhile. The stream and uploads go on from where they stopped.
Naming another script again announces nothing, and waits for the rest of it.`,
		Args: cobra.ExactArgs(1),
	}
	flags := cmd.Flags()
	publishers := flags.StringSlice("publishers", nil, "`URLs` of all parts of the synthetic providers")
	flags.Float64Var(&cue.Rate, "ingest-rate", synth.StandardRate, "hashes a second in the stream")
	flags.DurationVar(&cue.Duration, "duration", time.Minute, "how long to play the stream or uploads")
	uploadRate := flags.Float64("ad-rate", 2000, "advertisements a second in uploads")
	flags.Float64Var(&cue.Until, "until", 1, "return once this `share` of any other script is acknowledged")
	cobra.CheckErr(cmd.MarkFlagRequired("publishers"))
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		if cue.Script = args[0]; cue.Script == "uploads" {
			cue.Rate = *uploadRate
		}
		parts, err := cue.Send(cmd.Context(), *publishers)
		if err != nil {
			return err
		}
		return finish(cmd, map[string]any{"name": "play", "script": cue.Script, "parts": parts}, 0)
	}
	root.AddCommand(cmd)
}
