package main

import (
	"os"

	"github.com/spf13/cobra"
	"go.yaml.in/yaml/v3"

	"github.com/hushdex/hushdex/internal/tools/kubezone"
)

func init() {
	cmd := &cobra.Command{
		Use:   "kubernetes-zone MACHINE FILE",
		Short: "Write a Kubernetes machine's zone to a file for --config, as the Helm chart's pods do",
		Long: `Write the zone of a Kubernetes machine to a file for --config. The Helm chart's pods
run this before they start. It asks the API server for the label
` + kubezone.Label + ` of that Node, and fails if there is none.`,
		Args: cobra.ExactArgs(2),
	}
	account := cmd.Flags().String("account", "/var/run/secrets/kubernetes.io/serviceaccount", "`folder` with the token and ca.crt of a service account that may get nodes")
	cmd.RunE = func(cmd *cobra.Command, args []string) error {
		zone, err := kubezone.Of(cmd.Context(), args[0], *account)
		if err != nil {
			return err
		}
		text, err := yaml.Marshal(map[string]string{"zone": zone})
		if err != nil {
			return err
		}
		return os.WriteFile(args[1], text, 0o644)
	}
	root.AddCommand(cmd)
}
