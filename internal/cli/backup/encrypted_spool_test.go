package backup

import (
	"bytes"
	"io"
	"os"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEncryptedSpoolLeavesNoPlaintextOnTheDisk(t *testing.T) {
	directory := t.TempDir()
	spool, err := newEncryptedSpool(directory)
	require.NoError(t, err)
	var expected []byte
	for count := range 10 {
		data := bytes.Repeat([]byte("secrets"), count)
		_, err := spool.Write(data)
		require.NoError(t, err)
		expected = append(expected, data...)
	}
	for offset := range expected {
		data, err := io.ReadAll(io.NewSectionReader(spool, int64(offset), 1000))
		require.NoError(t, err)
		require.Equal(t, expected[offset:], data)
	}
	stored, err := io.ReadAll(io.NewSectionReader(spool.file, 0, 1000))
	require.NoError(t, err)
	require.Len(t, stored, len(expected))
	require.NotContains(t, string(stored), "secrets")
	entries, err := os.ReadDir(directory)
	require.NoError(t, err)
	require.Empty(t, entries)

	require.NoError(t, spool.file.Close())
	_, err = spool.Write(expected)
	require.ErrorIs(t, err, errSpoolUnwritable)
}
