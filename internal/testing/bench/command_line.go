package bench

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"log/slog"
	"os"
	"os/exec"
	"time"

	"github.com/zeebo/xxh3"
	"golang.org/x/sync/errgroup"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/cli/jsonl"
	"github.com/dosmark/tidemark/internal/model/kv"
)

// commandLine runs the command-line client against one node.
type commandLine struct {
	executable string
	node       Endpoint
}

// measureCommandLine imports the data set from a file, and exports it twice: from the disk, then from the page cache.
func measureCommandLine(ctx context.Context, run *Run, program commandLine) error {
	file, err := os.CreateTemp(run.Directory, "tidemark-import-")
	if err != nil {
		return err
	}
	defer os.Remove(file.Name())
	byteCount := 0
	expected, err := digestLines(func(output io.Writer) (err error) {
		byteCount, err = writeDataset(run, io.MultiWriter(file, output))
		return err
	})
	// Without the sync, the file's writeback would compete with the import for the disk.
	if err := errors.Join(err, file.Sync(), file.Close()); err != nil {
		return err
	}
	slog.Info("measuring", "operation", "cli_import")
	startedAt := time.Now()
	if err := program.runCommand(ctx, io.Discard, "import", file.Name()); err != nil {
		return err
	}
	addTransferFigure(run, "cli_import", byteCount, startedAt)
	for _, name := range []string{"cli_cold_export", "cli_export"} {
		slog.Info("measuring", "operation", name)
		startedAt := time.Now()
		actual, err := digestLines(func(output io.Writer) error { return program.runCommand(ctx, output, "export") })
		if err != nil {
			return err
		}
		addTransferFigure(run, name, byteCount, startedAt)
		if actual != expected {
			run.Ledger.ReportViolation("the export has digest %016x, and the imported file %016x", actual, expected)
		}
	}
	return nil
}

func (c commandLine) runCommand(ctx context.Context, output io.Writer, arguments ...string) error {
	files := c.node.AdministratorFiles
	arguments = append(arguments, "--endpoint", c.node.Address, "--tls-ca", files.CAFile, "--tls-cert", files.CertificateFile, "--tls-key", files.KeyFile)
	command := exec.CommandContext(ctx, c.executable, arguments...)
	command.Stdout, command.Stderr = output, os.Stderr
	if err := command.Run(); err != nil {
		return fmt.Errorf("%s: %w", command, err)
	}
	return nil
}

// writeDataset writes one record for each key as JSON Lines, and returns the size of the keys and values.
func writeDataset(run *Run, output io.Writer) (byteCount int, err error) {
	pageLength := kv.MaxValueSize / run.ValueSize
	err = jsonl.WritePages(output, func(yield func(client.Page, error) bool) {
		for first := 0; first < run.KeyCount; first += pageLength {
			var page client.Page
			for keyIndex := first; keyIndex < min(first+pageLength, run.KeyCount); keyIndex++ {
				_, record := run.Ledger.Begin(uint32(keyIndex), 0, 0)
				page.Records = append(page.Records, client.Record{Key: string(record.Key), Value: record.Value})
				byteCount += len(record.Key) + len(record.Value)
			}
			if !yield(page, nil) {
				return
			}
		}
	})
	return byteCount, err
}

// digestLines returns the sum of the hashes of the lines that write produces, which does not depend on their order.
func digestLines(write func(io.Writer) error) (digest uint64, err error) {
	reader, writer, err := os.Pipe()
	if err != nil {
		return 0, err
	}
	var group errgroup.Group
	group.Go(func() error {
		defer reader.Close()
		for lines := bufio.NewReaderSize(reader, 2*kv.MaxValueSize); ; {
			line, err := lines.ReadSlice('\n')
			if digest += xxh3.Hash(line); errors.Is(err, io.EOF) {
				return nil
			} else if err != nil {
				return err
			}
		}
	})
	err = errors.Join(write(writer), writer.Close(), group.Wait())
	return digest, err
}
