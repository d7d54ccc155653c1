// Package report holds benchmark results and renders them as tables, JSON and plots.
package report

import (
	"fmt"
	"io"
	"math"
	"slices"
	"strconv"
	"strings"
	"text/tabwriter"
)

// Report is the result of one run of one scenario on one system.
type Report struct {
	Scenario string `json:"scenario"`
	System   string `json:"system"`
	// Rate is the offered load in writes per second.
	Rate int `json:"rate"`
	// Network describes how the emulated network differs from its defaults.
	Network     string  `json:"network,omitempty"`
	LossPercent float64 `json:"loss_percent,omitempty"`
	// IsSaturated is set if the system saved clearly fewer writes per second than Rate.
	IsSaturated bool `json:"is_saturated"`
	// Failure, if set, is the error that ended the run, which then has no figures.
	Failure string `json:"failure,omitempty"`
	// Settings holds the other inputs that reproduce the run.
	Settings any      `json:"settings"`
	Figures  []Figure `json:"figures"`
	Tables   []*Table `json:"tables"`
}

// Figure is one headline number. Its name ends with its unit.
type Figure struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
}

// Table holds numbers by row label and column.
type Table struct {
	// Name also heads the column of row labels.
	Name    string   `json:"name"`
	Columns []string `json:"columns"`
	Rows    []Row    `json:"rows"`
	// IsSeries marks a time series, which the text format omits.
	IsSeries bool `json:"is_series,omitempty"`
}

// Row has one value for each column of its table.
type Row struct {
	Label  string    `json:"label"`
	Values []float64 `json:"values"`
}

// AddFigure appends a figure.
func (r *Report) AddFigure(name string, value float64) {
	r.Figures = append(r.Figures, Figure{name, value})
}

// GetFigure returns the value of the figure with name, or NaN if there is none.
func (r *Report) GetFigure(name string) float64 {
	for _, figure := range r.Figures {
		if figure.Name == name {
			return figure.Value
		}
	}
	return math.NaN()
}

// AddTable appends an empty table and returns it.
func (r *Report) AddTable(name string, columns ...string) *Table {
	table := &Table{Name: name, Columns: columns}
	r.Tables = append(r.Tables, table)
	return table
}

// AddRow appends a row.
func (t *Table) AddRow(label string, values ...float64) {
	t.Rows = append(t.Rows, Row{label, values})
}

// GetColumn returns the values of the column with name, which must exist.
func (t *Table) GetColumn(name string) []float64 {
	index := slices.Index(t.Columns, name)
	values := make([]float64, len(t.Rows))
	for rowIndex, row := range t.Rows {
		values[rowIndex] = row.Values[index]
	}
	return values
}

func (r *Report) getTitle() string {
	return strings.TrimSpace(fmt.Sprintf("%s %s@%d %s", r.Scenario, r.System, r.Rate, r.Network))
}

// TabulateFigures returns the figures as a table with name.
func (r *Report) TabulateFigures(name string) *Table {
	table := &Table{Name: name, Columns: []string{"value"}}
	for _, figure := range r.Figures {
		table.AddRow(figure.Name, figure.Value)
	}
	return table
}

// WriteText writes the report's tables and then its figures, or its failure.
func (r *Report) WriteText(output io.Writer) error {
	if r.Failure != "" {
		_, err := fmt.Fprintf(output, "%s failed: %s\n\n", r.getTitle(), r.Failure)
		return err
	}
	for _, table := range append(slices.Clone(r.Tables), r.TabulateFigures(r.getTitle())) {
		if table.IsSeries {
			continue
		}
		if err := table.WriteText(output); err != nil {
			return err
		}
	}
	return nil
}

// WriteText writes the table with aligned columns, followed by an empty line.
func (t *Table) WriteText(output io.Writer) error {
	writer := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	fmt.Fprintf(writer, "%s\t%s\n", t.Name, strings.Join(t.Columns, "\t"))
	for _, row := range t.Rows {
		fmt.Fprint(writer, row.Label)
		for _, value := range row.Values {
			fmt.Fprint(writer, "\t", formatNumber(value))
		}
		fmt.Fprintln(writer)
	}
	fmt.Fprintln(writer)
	return writer.Flush()
}

// formatNumber keeps the integer part, and enough decimals for three significant digits.
func formatNumber(value float64) string {
	if value == math.Trunc(value) {
		return strconv.FormatInt(int64(value), 10)
	}
	decimalCount := 2 - int(math.Floor(math.Log10(math.Abs(value))))
	return strconv.FormatFloat(value, 'f', max(decimalCount, 0), 64)
}

// Summarize returns the median, minimum and maximum of each figure over repeated runs, in order of
// first appearance. A failed run counts toward the figure "failed" only.
func Summarize(reports []*Report) *Table {
	var labels []string
	samples := map[string][]float64{}
	for _, report := range reports {
		figures := report.Figures
		if report.Failure != "" {
			figures = []Figure{{"failed", 1}}
		}
		for _, figure := range figures {
			label := report.getTitle() + " " + figure.Name
			if samples[label] == nil {
				labels = append(labels, label)
			}
			samples[label] = append(samples[label], figure.Value)
		}
	}
	table := &Table{Name: "summary", Columns: []string{"runs", "median", "min", "max"}}
	for _, label := range labels {
		values := samples[label]
		table.AddRow(label, float64(len(values)), ComputeMedian(values), slices.Min(values), slices.Max(values))
	}
	return table
}

// omitFailures returns the reports that have figures.
func omitFailures(reports []*Report) []*Report {
	return slices.DeleteFunc(slices.Clone(reports), func(report *Report) bool { return report.Failure != "" })
}

// ComputeMedian returns the median of values, which must not be empty.
func ComputeMedian(values []float64) float64 {
	sorted := slices.Sorted(slices.Values(values))
	return (sorted[(len(sorted)-1)/2] + sorted[len(sorted)/2]) / 2
}
