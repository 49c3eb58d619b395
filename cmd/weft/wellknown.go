package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/ethereum/go-ethereum/ethclient"
	"github.com/spf13/cobra"

	"weft.dev/weft/internal/ops/wellknown"
)

func wellKnownCommand() *cobra.Command {
	var url string
	var signed []string
	cmd := &cobra.Command{
		Use:   "well-known [NAME...]",
		Short: "Deploy the contracts that wallets and bundlers expect, at their usual addresses",
		Long: `Deploy the contracts that wallets and bundlers expect, at their usual addresses. Those that exist are left alone.

Without a name, it deploys all of: ` + strings.Join(wellknown.Names(), ", ") + `.
It fetches them from their makers' packages, with npm. Gas is free, so it needs no account.
If only teams may deploy, give --rpc a URL with a team's key.

CreateX has no package. Give --signed the file with its transaction for 3,000,000 gas, from the
folder scripts/presigned-createx-deployment-transactions of its repository. That transaction
has no chain ID, so the gateway needs the setting allowUnprotectedTxs.`,
		Example: "  weft well-known --signed signed_serialised_transaction_gaslimit_3000000_.json",
		RunE: func(cmd *cobra.Command, names []string) error {
			client, err := ethclient.DialContext(cmd.Context(), url)
			if err != nil {
				return err
			}
			defer client.Close()
			if len(names) == 0 {
				names = wellknown.Names()
			}
			var failures []error
			for _, what := range append(names, signed...) {
				switch address, isNew, err := wellknown.Deploy(cmd.Context(), client, what); {
				case err != nil:
					failures = append(failures, fmt.Errorf("%s: %w", what, err))
				case isNew:
					fmt.Fprintln(cmd.OutOrStdout(), address, "deployed", what)
				default:
					fmt.Fprintln(cmd.OutOrStdout(), address, "exists  ", what)
				}
			}
			return errors.Join(failures...)
		},
	}
	cmd.Flags().StringVar(&url, "rpc", "http://127.0.0.1:8545", "a gateway's URL")
	cmd.Flags().StringArrayVar(&signed, "signed", nil, "also send the signed deployment in this file; may be repeated")
	return cmd
}
