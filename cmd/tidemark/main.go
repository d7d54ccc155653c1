// Command tidemark runs Tidemark's nodes and local cluster, and is its client.
package main

import (
	"os"

	"github.com/dosmark/tidemark/internal/cli"
	"github.com/dosmark/tidemark/internal/platform/timerslack"
	"github.com/dosmark/tidemark/internal/platform/timeslice"
)

func init() {
	if len(os.Args) > 1 && os.Args[1] == "agent" {
		timerslack.ExecWithSlack()
	}
	if len(os.Args) > 1 && (os.Args[1] == "voter" || os.Args[1] == "replica") {
		timeslice.ShortenSlice() // The exec passes it to every thread.
		timerslack.ExecWithSlack()
	}
}

func main() {
	os.Exit(cli.Run(os.Args[1:], os.Stdin, os.Stdout, os.Stderr))
}
