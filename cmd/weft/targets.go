package main

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"time"

	"github.com/spf13/cobra"

	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/platform/node"
)

func targetsCommand() *cobra.Command {
	var clusterFile string
	cmd := &cobra.Command{
		Use:   "targets --cluster FILE",
		Short: "Serve the present list of nodes to Prometheus",
		Long: "Serve the present list of nodes, for Prometheus's http_sd_configs, until this is stopped.\n" +
			"The list has the nodes' tokens, so let only Prometheus reach it.",
		Args: cobra.NoArgs,
	}
	clusterFlag(cmd, &clusterFile)
	address := cmd.Flags().String("listen", "127.0.0.1:7099", "where Prometheus asks")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		network, err := node.Dial(clusterFile)
		if err != nil {
			return err
		}
		defer network.Close()
		targets, err := deploy.NewTargets(clusterFile, network)
		if err != nil {
			return err
		}
		listener, err := net.Listen("tcp", *address)
		if err != nil {
			return err
		}
		fmt.Fprintf(cmd.OutOrStdout(), "Serving Prometheus's targets at http://%s/\n", listener.Addr())
		server := &http.Server{Handler: targets, ReadHeaderTimeout: 10 * time.Second}
		context.AfterFunc(cmd.Context(), func() { server.Close() })
		if err := server.Serve(listener); cmd.Context().Err() == nil {
			return err
		}
		return nil
	}
	return cmd
}
