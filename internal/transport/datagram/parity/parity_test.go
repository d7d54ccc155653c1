package parity

import (
	"testing"

	"github.com/stretchr/testify/require"
	"pgregory.net/rapid"
)

// The code is maximum distance separable: any symbols and repairs that are as many as the window, in any order, restore it.
func TestAnySufficientSubsetRestoresTheWindow(t *testing.T) {
	rapid.Check(t, func(t *rapid.T) {
		first, firstRow := rapid.Uint64Max(1000).Draw(t, "first"), rapid.Uint8().Draw(t, "firstRow")
		symbols := rapid.SliceOfN(rapid.SliceOfN(rapid.Byte(), 1, 200), 1, WindowLength).Draw(t, "symbols")
		var decoder Decoder
		var arrivals []func() []Symbol
		received := map[uint64][]byte{}
		for index, symbol := range symbols {
			arrivals = append(arrivals, func() []Symbol {
				received[first+uint64(index)] = symbol
				return decoder.AddSymbol(first+uint64(index), symbol)
			})
		}
		for row := range rapid.Uint8Range(1, maxEquationCount).Draw(t, "repairCount") {
			repair := Repair{First: first, Count: uint8(len(symbols)), Row: firstRow + row}
			for index, symbol := range symbols {
				repair.AddSymbol(first+uint64(index), symbol)
			}
			arrivals = append(arrivals, func() []Symbol {
				return decoder.AddRepair(repair, func(sequence uint64) []byte { return received[sequence] })
			})
		}
		for _, deliver := range rapid.Permutation(arrivals).Draw(t, "order")[:len(symbols)] {
			for _, restored := range deliver() {
				received[restored.Sequence] = restored.Data
			}
		}
		for index, expected := range symbols {
			require.Contains(t, received, first+uint64(index))
			require.Equal(t, expected, received[first+uint64(index)][:len(expected)])
		}
	})
}
