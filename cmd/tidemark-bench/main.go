// Command tidemark-bench measures Tidemark, etcd and NATS JetStream under the same checked load.
package main

import (
	"context"
	"os"
	"os/signal"
	"syscall"

	"github.com/dosmark/tidemark/internal/testing/bench/command"
)

func main() {
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := command.NewRoot().ExecuteContext(ctx)
	stop()
	if err != nil {
		os.Exit(1)
	}
}
