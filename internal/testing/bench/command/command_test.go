package command

import (
	"encoding/json"
	"encoding/xml"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/testing/bench/report"
)

func executeCommand(t *testing.T, input string, arguments ...string) (string, error) {
	var output strings.Builder
	root := NewRoot()
	root.SetArgs(arguments)
	root.SetIn(strings.NewReader(input))
	root.SetOut(&output)
	root.SilenceErrors = true
	err := root.ExecuteContext(t.Context())
	return output.String(), err
}

func TestBadArgumentsNameTheCause(t *testing.T) {
	for arguments, expected := range map[string]string{
		"mian":                                `unknown scenario "mian"`,
		"main --system redis":                 `unknown system "redis"`,
		"main --system etcd":                  "etcd",
		"main --output csv":                   "--output",
		"main --repeats 0":                    "--repeats",
		"main --records 5":                    "--records",
		"main --value-size 2000000":           "--value-size",
		"main --rate 100,0":                   "--rate",
		"main --duration -1s":                 "--duration",
		"main --topology absent.txt":          "absent.txt",
		"main --cluster absent.json":          "absent.json",
		"main --loss 0,101":                   "loss is 101%",
		"main --dark-path us-east,moon":       `unknown region "moon"`,
		"main --cluster absent.json --loss 1": "do not apply to a --cluster",
		"main --profile":                      "--artifacts",
		"plot-load":                           "at least two points",
	} {
		_, err := executeCommand(t, "", strings.Fields(arguments)...)
		require.ErrorContains(t, err, expected, arguments)
	}
}

func encodeResults(t *testing.T) string {
	var results strings.Builder
	for _, run := range []struct{ rate, latency float64 }{{1000, 30}, {1000, 10.5}, {1000, 12.25}, {2000, 400}} {
		result := &report.Report{Scenario: "main", System: "a<b", Rate: int(run.rate)}
		result.AddFigure("saved_per_s", run.rate)
		result.AddFigure("ack_p99_ms", run.latency)
		series := result.AddTable("series", "replica")
		series.IsSeries = true
		series.AddRow("0.0", 5)
		series.AddRow("0.1", 0)
		series.AddRow("0.2", 50)
		require.NoError(t, json.NewEncoder(&results).Encode(result))
	}
	return results.String()
}

func TestSummarizeGivesMedianAndRange(t *testing.T) {
	output, err := executeCommand(t, encodeResults(t), "summarize")
	require.NoError(t, err)
	require.Regexp(t, `main a<b@1000 ack_p99_ms +3 +12.2 +10.5 +30\n`, output)
}

func TestTabulateGivesMedianAndWorst(t *testing.T) {
	output, err := executeCommand(t, encodeResults(t), "tabulate", "--figures", "ack_p99_ms,absent")
	require.NoError(t, err)
	require.Contains(t, output, "| main a<b@1000 | 3 of 3 | 12.2 (30) |  |\n| main a<b@2000 | 1 of 1 | 400 |  |\n")
}

func TestPlotsAreValidSVG(t *testing.T) {
	// The timeline has an interval without a write between its two points.
	for name, secondCommand := range map[string]string{"plot-load": "L", "plot-timeline": "M"} {
		output, err := executeCommand(t, encodeResults(t), name)
		require.NoError(t, err)
		var svg struct {
			Paths []struct {
				Data string `xml:"d,attr"`
			} `xml:"path"`
		}
		require.NoError(t, xml.Unmarshal([]byte(output), &svg))
		require.Regexp(t, `^M70,3\d\dv2v-4v2`+secondCommand+`730,\d\dv2v-4v2$`, svg.Paths[len(svg.Paths)-1].Data, "two points, from bottom left to top right")
	}
}
