package jsonl

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// FuzzReadLines checks that whatever is accepted is read back the same after it is written.
func FuzzReadLines(f *testing.F) {
	f.Add("\ufeff{\"key\": \"a\", \"value\": \"1\"}\r\n\n{\"key_base64\": \"/w==\", \"value_base64\": \"\"}")
	f.Fuzz(func(t *testing.T, input string) {
		var rewritten strings.Builder
		for lines, err := range ReadLines(strings.NewReader(input)) {
			if err != nil {
				return
			}
			for _, line := range lines {
				require.NoError(t, WriteLine(&rewritten, Record{Key: EncodeKey(line.Key), Value: EncodeValue(line.Value)}))
			}
		}
		expected, _ := readAll(input)
		actual, err := readAll(rewritten.String())
		require.NoError(t, err)
		require.Equal(t, expected, actual)
	})
}
