package main

import (
	"context"
	"fmt"
	"os"
	"strings"

	"github.com/ethereum/go-ethereum/common"

	"weft.dev/weft/internal/model/cluster"
	"weft.dev/weft/internal/model/genesis"
	"weft.dev/weft/internal/ops/deploy"
	"weft.dev/weft/internal/ops/importer"
)

// writeWithImport writes a new network's folder. Its genesis is the dump, and those of the file's accounts that the dump lacks.
func writeWithImport(ctx context.Context, out string, file *cluster.File, dump string, funds []string) (err error) {
	from := os.Stdin
	if dump != "-" {
		if from, err = os.Open(dump); err != nil {
			return fmt.Errorf("--import: %w", err)
		}
		defer from.Close()
	}
	options := importer.Options{Defaults: file.Genesis, Funded: map[common.Address]bool{}}
	for _, given := range funds {
		address, _, _ := strings.Cut(given, "=")
		options.Funded[common.HexToAddress(address)] = true
	}
	var summary *importer.Summary
	err = deploy.WriteWithImport(out, file, func(to genesis.Folder) (_ string, err error) {
		if summary, err = importer.Import(ctx, from, to, options); err != nil {
			return "", fmt.Errorf("--import %s: %w", dump, err)
		}
		return summary.Hash, nil
	})
	if err != nil {
		return err
	}
	fmt.Printf("Imported %d accounts and %d slots, whose state root is %s.\n", summary.Accounts, summary.Slots, summary.Root)
	if len(summary.LeftOut) > 0 {
		fmt.Printf("Left out the code and storage of the system contracts of %s, since nothing here would keep them true.\n", strings.Join(summary.LeftOut, ", "))
	}
	if len(summary.Precompiled) > 0 {
		fmt.Printf("Left out the code and storage at %v, since a precompile is at each of those addresses.\n", summary.Precompiled)
	}
	if len(summary.Ignored) > 0 {
		fmt.Printf("Ignored these fields of accounts, as go-ethereum does: %.40q.\n", summary.Ignored)
	}
	fmt.Println()
	return nil
}
