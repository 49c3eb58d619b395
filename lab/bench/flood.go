package bench

import (
	"context"
	"errors"
	"fmt"
	"io"

	"weft.dev/weft/lab/hostile"
)

// FloodFault has another client flood the gateways. Its answers are counted, but neither timed nor checked.
func FloodFault(kind string, urls []string, rate float64, progress io.Writer) Fault {
	return func(ctx context.Context, _ int, over <-chan struct{}) error {
		if rate <= 0 {
			return errors.New("a flood needs a rate above zero")
		}
		ctx, cancel := context.WithCancel(ctx)
		defer cancel()
		go func() {
			<-over
			cancel()
		}()
		flood, err := hostile.NewFlood(ctx, kind, urls)
		if err != nil {
			return err
		}
		flood.Run(ctx, rate)
		if progress != nil {
			fmt.Fprintln(progress, flood)
		}
		return nil
	}
}
