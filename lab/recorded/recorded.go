// Package recorded reads the logs that scripts/record-log.sh saves.
package recorded

import (
	"os"

	"weft.dev/weft/internal/model/entry"
	"weft.dev/weft/internal/model/packing"
)

// Load returns the batches of a file that has each one after its length.
func Load(path string) (batches []entry.CompressedBatch, _ error) {
	data, err := os.ReadFile(path)
	if err != nil {
		return nil, err
	}
	r := packing.Read(data)
	for r.Left() > 0 {
		batches = append(batches, r.Bytes())
	}
	return batches, r.Close()
}
