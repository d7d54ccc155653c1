package report

import (
	"cmp"
	"errors"
	"fmt"
	"html"
	"io"
	"maps"
	"math"
	"slices"
	"strconv"
	"strings"
)

// The plot area, in pixels.
const (
	plotLeft, plotRight = 70.0, 730.0
	plotTop, plotBottom = 50.0, 330.0
	legendSpacing       = 170.0
)

var curveColors = []string{"#0072b2", "#d55e00", "#009e73", "#cc79a7", "#e69f00"}

type point struct {
	x, y float64
	// followsGap is set if no line leads to the point.
	followsGap bool
}

// Plot is a line chart with a logarithmic vertical axis.
type Plot struct {
	xLabel, yLabel string
	isXLogarithmic bool
	// xNames, if set, labels the positions 0, 1 and so on of the horizontal axis.
	xNames []string
	curves map[string][]point
}

// PlotLatencyAgainstLoad plots, for each system, the median p99 reply latency at each offered rate
// against the median rate of saved writes.
func PlotLatencyAgainstLoad(reports []*Report) Plot {
	type load struct {
		system string
		rate   int
	}
	rates, latencies := map[load][]float64{}, map[load][]float64{}
	for _, report := range omitFailures(reports) {
		key := load{report.System, report.Rate}
		rates[key] = append(rates[key], report.GetFigure("saved_per_s"))
		latencies[key] = append(latencies[key], report.GetFigure("ack_p99_ms"))
	}
	plot := Plot{xLabel: "saved writes per second", yLabel: "p99 time to the reply, ms", isXLogarithmic: true, curves: map[string][]point{}}
	for _, key := range slices.SortedFunc(maps.Keys(rates), func(a, b load) int { return cmp.Compare(a.rate, b.rate) }) {
		plot.curves[key.system] = append(plot.curves[key.system], point{x: ComputeMedian(rates[key]), y: ComputeMedian(latencies[key])})
	}
	return plot
}

// PlotLatencyAgainstLoss plots, for each system and rate, the median of the worst replica's p99 over the floor at each loss rate.
func PlotLatencyAgainstLoss(reports []*Report) Plot {
	latencies := map[float64]map[string][]float64{}
	for _, report := range omitFailures(reports) {
		if latencies[report.LossPercent] == nil {
			latencies[report.LossPercent] = map[string][]float64{}
		}
		curves, name := latencies[report.LossPercent], fmt.Sprintf("%s, %d/s", report.System, report.Rate)
		curves[name] = append(curves[name], report.GetFigure("worst_over_floor_p99_ms"))
	}
	plot := Plot{xLabel: "packet loss between regions", yLabel: "p99 write-to-visible over the floor, ms", curves: map[string][]point{}}
	for index, lossPercent := range slices.Sorted(maps.Keys(latencies)) {
		plot.xNames = append(plot.xNames, fmt.Sprintf("%g%%", lossPercent))
		for name, values := range latencies[lossPercent] {
			plot.curves[name] = append(plot.curves[name], point{x: float64(index), y: ComputeMedian(values)})
		}
	}
	return plot
}

// PlotTimeline plots the time series of the last run of each scenario and system, with the worst
// column of each row. An interval in which no write became visible is a gap in the line.
func PlotTimeline(reports []*Report) (Plot, error) {
	plot := Plot{xLabel: "scheduled send, s", yLabel: "slowest write-to-visible over the floor, ms", curves: map[string][]point{}}
	for _, report := range omitFailures(reports) {
		index := slices.IndexFunc(report.Tables, func(table *Table) bool { return table.IsSeries })
		if index < 0 {
			return Plot{}, fmt.Errorf("the scenario %s has no time series", report.Scenario)
		}
		var points []point
		followsGap := false
		for _, row := range report.Tables[index].Rows {
			seconds, err := strconv.ParseFloat(row.Label, 64)
			if err != nil {
				return Plot{}, err
			}
			peak := slices.Max(append(row.Values, 0))
			if peak > 0 {
				points = append(points, point{seconds, peak, followsGap})
			}
			followsGap = peak == 0
		}
		plot.curves[report.System+" "+report.Scenario] = points
	}
	return plot, nil
}

// axis maps values from low to high onto pixels from start to end.
type axis struct {
	low, high, start, end float64
	isLogarithmic         bool
}

func (a axis) getPixel(value float64) float64 {
	fraction := (value - a.low) / (a.high - a.low)
	if a.isLogarithmic {
		fraction = math.Log(value/a.low) / math.Log(a.high/a.low)
	}
	return a.start + fraction*(a.end-a.start)
}

// listTicks returns 1, 2 and 5 times the powers of ten on a logarithmic axis, and otherwise about
// ten whole numbers.
func (a axis) listTicks() (ticks []float64) {
	if a.isLogarithmic {
		for power := math.Pow(10, math.Floor(math.Log10(a.low))); power <= a.high; power *= 10 {
			ticks = append(ticks, power, 2*power, 5*power)
		}
	} else {
		step := math.Ceil((a.high - a.low) / 10)
		for tick := math.Ceil(a.low/step) * step; tick <= a.high; tick += step {
			ticks = append(ticks, tick)
		}
	}
	return slices.DeleteFunc(ticks, func(tick float64) bool { return tick < a.low || tick > a.high })
}

func (p Plot) fitAxes() (x, y axis, err error) {
	const margin = 1.2
	x = axis{math.Inf(1), math.Inf(-1), plotLeft, plotRight, p.isXLogarithmic}
	y = axis{math.Inf(1), math.Inf(-1), plotBottom, plotTop, true}
	for _, points := range p.curves {
		for _, point := range points {
			x.low, x.high = min(x.low, point.x), max(x.high, point.x)
			y.low, y.high = min(y.low, point.y/margin), max(y.high, point.y*margin)
		}
	}
	if x.low < x.high && y.low > 0 && (x.low > 0 || !x.isLogarithmic) {
		return x, y, nil
	}
	return x, y, errors.New("a plot needs at least two points, with positive figures")
}

// WriteSVG writes the plot as an SVG image.
func (p Plot) WriteSVG(output io.Writer) error {
	x, y, err := p.fitAxes()
	if err != nil {
		return err
	}
	var svg strings.Builder
	addText := func(x, y float64, attributes, text string) {
		fmt.Fprintf(&svg, `<text x="%.0f" y="%.0f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
	}
	svg.WriteString(`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 760 380" font-family="sans-serif" font-size="13">` + "\n")
	svg.WriteString(`<rect width="760" height="380" fill="white"/>` + "\n")
	for _, tick := range x.listTicks() {
		fmt.Fprintf(&svg, `<path d="M%.0f %gV%g" stroke="#ddd"/>`+"\n", x.getPixel(tick), plotTop, plotBottom)
		label := formatNumber(tick)
		if p.xNames != nil {
			label = p.xNames[int(tick)]
		}
		addText(x.getPixel(tick), plotBottom+18, `text-anchor="middle"`, label)
	}
	for _, tick := range y.listTicks() {
		fmt.Fprintf(&svg, `<path d="M%g %.0fH%g" stroke="#ddd"/>`+"\n", plotLeft, y.getPixel(tick), plotRight)
		addText(plotLeft-8, y.getPixel(tick)+4, `text-anchor="end"`, formatNumber(tick))
	}
	addText((plotLeft+plotRight)/2, plotBottom+40, `text-anchor="middle"`, p.xLabel)
	addText(-(plotTop+plotBottom)/2, 18, `text-anchor="middle" transform="rotate(-90)"`, p.yLabel)
	for index, name := range slices.Sorted(maps.Keys(p.curves)) {
		color := curveColors[index%len(curveColors)]
		addText(plotLeft+legendSpacing*float64(index), plotTop-20, `fill="`+color+`"`, name)
		fmt.Fprintf(&svg, `<path fill="none" stroke="%s" stroke-width="2" stroke-linecap="round" d="%s"/>`+"\n", color, formatCurve(p.curves[name], x, y))
	}
	_, err = io.WriteString(output, svg.String()+"</svg>\n")
	return err
}

// formatCurve returns SVG path data that joins points, and marks each with a short vertical line.
func formatCurve(points []point, x, y axis) string {
	var path strings.Builder
	for index, point := range points {
		command := 'L'
		if index == 0 || point.followsGap {
			command = 'M'
		}
		fmt.Fprintf(&path, "%c%.0f,%.0fv2v-4v2", command, x.getPixel(point.x), y.getPixel(point.y))
	}
	return path.String()
}
