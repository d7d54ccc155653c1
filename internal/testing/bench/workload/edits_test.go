package workload

import (
	"bytes"
	"encoding/json"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

const largeValueSize = 15 << 10

func newEditsLedger(t testing.TB, format DocumentFormat, keyCount int) *Ledger {
	return NewLedger(Dataset{Seed: 1, KeyCount: keyCount, ValueSize: largeValueSize, Edits: format}, func(err error) { t.Error(err) })
}

// countNewElements returns the number of rules or routes of value that base lacks.
func countNewElements(format DocumentFormat, base, value []byte) (count int) {
	separator := map[DocumentFormat]string{JSONPolicies: `{"id"`, YAMLRoutes: "- name"}[format]
	for _, encoded := range bytes.Split(value, []byte(separator))[1:] {
		if !bytes.Contains(base, encoded) {
			count++
		}
	}
	return count
}

func TestEditsChangeFewElementsOfTheLastReadVersion(t *testing.T) {
	for _, format := range []DocumentFormat{JSONPolicies, YAMLRoutes} {
		const writeCount = 2000
		ledger := newEditsLedger(t, format, 1)
		var previous []byte
		var newDocumentCount, changedCount, totalSize int
		for version := range uint64(writeCount) {
			write, record := ledger.Begin(0, 0, 1)
			record.Version = version + 1
			ledger.Complete(write, Saved, record.Version)
			require.Same(t, write, ledger.CheckRecord(record))
			require.Equal(t, format == JSONPolicies, json.Valid(record.Value))
			if count := countNewElements(format, previous, record.Value); count < 50 {
				changedCount += count
			} else {
				newDocumentCount++
			}
			previous, totalSize = record.Value, totalSize+len(record.Value)
		}
		require.InDelta(t, writeCount*newDocumentPercent/100, newDocumentCount, 30, format)
		require.InDelta(t, 9, float64(changedCount)/writeCount, 2, format)
		require.InEpsilon(t, largeValueSize, totalSize/writeCount, 0.02, format)
	}
}

func TestRegionEditsTheVersionThatItLastRead(t *testing.T) {
	ledger := newEditsLedger(t, JSONPolicies, 1)
	imported, _ := ledger.Begin(0, 0, 0)
	ledger.Complete(imported, Saved, 1)
	saved, _ := ledger.Begin(0, 0, 1)
	ledger.Complete(saved, Saved, 2)
	refused, _ := ledger.Begin(0, 0, 1)
	ledger.Complete(refused, Refused, 0)
	ledger.RecordRead(1, saved)
	ledger.RecordRead(1, imported)
	for regionIndex, expected := range []*Write{saved, saved, imported} {
		write, _ := ledger.Begin(0, regionIndex, 1)
		require.Equal(t, expected.ID+1, write.baseNumber, "region %d", regionIndex)
	}
}

func BenchmarkEdits(b *testing.B) {
	const keyCount = 400_000
	ledger, zipf, random := newEditsLedger(b, JSONPolicies, keyCount), NewZipf(keyCount), rand.New(rand.NewPCG(1, 1))
	for version := uint64(1); b.Loop(); version++ {
		write, _ := ledger.Begin(zipf.DrawKeyIndex(random), 0, 1)
		ledger.Complete(write, Saved, version)
	}
}
