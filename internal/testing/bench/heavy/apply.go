package heavy

import (
	"bytes"
	"crypto/rand"
	"encoding/json"
	"fmt"
	"log/slog"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/cli"
)

const (
	treeFileCount = 40_000
	treeValueSize = 1000
)

// getTreeDirectory returns the directory that the two phases of a case share.
func (s *session) getTreeDirectory() string {
	return filepath.Join(os.TempDir(), "tidemark-heavy-tree-"+s.Address)
}

// prepareTree puts keys, and writes a tree in which each has another value that does not compress.
func prepareTree(s *session) {
	fileCount := s.scaleCount(treeFileCount)
	s.putKeys(s.prefix, fileCount, treeValueSize, preparationConcurrency)
	s.recordCall(func() error {
		value := make([]byte, treeValueSize)
		err := os.MkdirAll(s.getTreeDirectory(), 0o700)
		for index := 0; index < fileCount && err == nil; index++ {
			rand.Read(value)
			err = os.WriteFile(filepath.Join(s.getTreeDirectory(), formatKey("", index)), value, 0o600)
		}
		return err
	})
}

// applyAndRevert runs the two commands once each.
func applyAndRevert(s *session) {
	var baseCursor uint64
	s.recordCall(func() (err error) {
		baseCursor, err = s.runPlanCommand("apply", s.getTreeDirectory(), "--prefix", s.prefix)
		return err
	})
	s.recordCall(func() error {
		_, err := s.runPlanCommand("revert", s.prefix, "--to-cursor", fmt.Sprint(baseCursor))
		return err
	})
	s.recordCall(func() error { return os.RemoveAll(s.getTreeDirectory()) })
}

func (s *session) runPlanCommand(arguments ...string) (baseCursor uint64, _ error) {
	arguments = append(arguments, "--in-parts", "--output", "json", "--endpoint", s.Address,
		"--tls-ca", s.TLS.CAFile, "--tls-cert", s.TLS.CertificateFile, "--tls-key", s.TLS.KeyFile)
	var stdout, stderr bytes.Buffer
	startTime := time.Now()
	if status := cli.Run(arguments, strings.NewReader(""), &stdout, &stderr); status != 0 {
		return 0, fmt.Errorf("%s exited with status %d: %s%s", arguments[0], status, &stdout, &stderr)
	}
	slog.Info("command finished", "command", arguments[0], "elapsed", time.Since(startTime))
	var report struct {
		BaseCursor uint64 `json:"base_cursor"`
		SavedCount int    `json:"saved_count"`
	}
	err := json.Unmarshal(stdout.Bytes(), &report)
	return report.BaseCursor, checkCount("saved keys", report.SavedCount, s.scaleCount(treeFileCount), err)
}
