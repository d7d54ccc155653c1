package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strings"
)

// WriteMarkdown writes a table with a row for each kind of run, and a column for each of figureNames.
// A cell holds the median and, in parentheses, the worst run: the lowest rate, and otherwise the highest value.
func WriteMarkdown(output io.Writer, reports []*Report, figureNames []string) error {
	var titles []string
	runs := map[string][]*Report{}
	for _, report := range reports {
		title := report.getTitle()
		if runs[title] == nil {
			titles = append(titles, title)
		}
		runs[title] = append(runs[title], report)
	}
	var table strings.Builder
	fmt.Fprintf(&table, "| run | completed | %s |\n%s|\n", strings.Join(figureNames, " | "), strings.Repeat("|---", len(figureNames)+2))
	for _, title := range titles {
		fmt.Fprintf(&table, "| %s | %d of %d |", title, len(omitFailures(runs[title])), len(runs[title]))
		for _, name := range figureNames {
			fmt.Fprintf(&table, " %s |", formatCell(runs[title], name))
		}
		table.WriteString("\n")
	}
	_, err := io.WriteString(output, table.String())
	return err
}

func formatCell(reports []*Report, figureName string) string {
	var values []float64
	for _, report := range reports {
		if value := report.GetFigure(figureName); !math.IsNaN(value) {
			values = append(values, value)
		}
	}
	switch len(values) {
	case 0:
		return ""
	case 1:
		return formatNumber(values[0])
	}
	worst := slices.Max(values)
	if strings.Contains(figureName, "_per_s") {
		worst = slices.Min(values)
	}
	return fmt.Sprintf("%s (%s)", formatNumber(ComputeMedian(values)), formatNumber(worst))
}
