package cli

import (
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"
	"time"
	"unicode/utf8"

	"github.com/spf13/cobra"
	"golang.org/x/term"
	"golang.org/x/time/rate"
)

const outputBufferSize = 256 << 10

func isTerminal(stream any) bool {
	file, isFile := stream.(*os.File)
	return isFile && term.IsTerminal(int(file.Fd()))
}

// quoteUnprintable returns text as it is if it is one printable line, and
// otherwise as a Go string literal, so that data cannot control a terminal.
func quoteUnprintable(text string) string {
	if utf8.ValidString(text) && !strings.ContainsFunc(text, func(r rune) bool { return !strconv.IsPrint(r) }) {
		return text
	}
	return strconv.Quote(text)
}

// openInput opens a file, or standard input for "-".
func openInput(command *cobra.Command, path string) (io.ReadCloser, error) {
	if path == "-" {
		return io.NopCloser(command.InOrStdin()), nil
	}
	return os.Open(path)
}

// progressLine shows a record count on one line of a terminal, and nowhere else.
type progressLine struct {
	terminal  io.Writer
	label     string
	startTime time.Time
	// totalCount is 0 if it is not known.
	totalCount int
	redraw     rate.Sometimes
}

func newProgressLine(output io.Writer, label string, totalCount int) *progressLine {
	if !isTerminal(output) {
		output = io.Discard
	}
	return &progressLine{
		terminal: output, label: label, startTime: time.Now(), totalCount: totalCount,
		redraw: rate.Sometimes{Interval: 100 * time.Millisecond},
	}
}

const (
	eraseLine        = "\r\x1b[K"
	progressBarWidth = 20
)

func (p *progressLine) showCount(recordCount int) {
	p.redraw.Do(func() {
		perSecond := float64(recordCount) / time.Since(p.startTime).Seconds()
		fmt.Fprintf(p.terminal, "%s%s %d records, %.0f/s", eraseLine, p.label, recordCount, perSecond)
		if p.totalCount > 0 && recordCount > 0 {
			bar := strings.Repeat("=", progressBarWidth*recordCount/p.totalCount)
			fmt.Fprintf(p.terminal, " [%-*s] %d%%, %.0f s left", progressBarWidth, bar, 100*recordCount/p.totalCount, float64(p.totalCount-recordCount)/perSecond)
		}
	})
}

func (p *progressLine) eraseText() {
	fmt.Fprint(p.terminal, eraseLine)
}

func formatRecordCount(count int) string {
	if count == 1 {
		return "1 record"
	}
	return fmt.Sprintf("%d records", count)
}
