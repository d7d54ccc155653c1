package compression

import (
	"bytes"
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func buildPolicy(number int) []byte {
	random := rand.New(rand.NewPCG(uint64(number), 0))
	return fmt.Appendf(nil, `{"kind":"AccessPolicy","id":"%016x","principal":"spiffe://example.org/service-%d","effect":"allow","methods":["GET","HEAD"]}`,
		random.Uint64(), random.IntN(1000))
}

func buildRoute(number int) []byte {
	return fmt.Appendf(nil, "route:\n  destination_cluster: backend-%d\n  retry_policy: exponential_backoff\n  connect_timeout_seconds: 15\n", number)
}

func buildRandomValue(number int) []byte {
	value := make([]byte, 500)
	_, _ = rand.NewChaCha8([32]byte{byte(number), byte(number >> 8)}).Read(value)
	return value
}

// runRound shows trainer values of distinct keys until its round has all samples.
func runRound(trainer *Trainer, current Dictionaries, buildValue func(number int) []byte) []byte {
	for number := 0; len(trainer.samples) < sampleCount; number++ {
		trainer.ObserveValue(fmt.Append(nil, number), buildValue(number))
	}
	return trainer.ProposeDictionary(current)
}

func TestTrainerProposesADictionaryOnlyWhenTheDataChanges(t *testing.T) {
	var trainer Trainer
	require.Nil(t, trainer.ProposeDictionary(nil))
	require.Nil(t, runRound(&trainer, nil, buildRandomValue))

	policy := buildPolicy(1_000_000)
	require.Nil(t, Dictionaries(nil).CompressValue(policy))
	first := Dictionaries(nil).AddDictionary(runRound(&trainer, nil, buildPolicy))
	compressed := first.CompressValue(policy)
	require.NotNil(t, compressed)
	require.Less(t, len(compressed), len(policy)/2)
	require.Nil(t, runRound(&trainer, first, buildPolicy))

	second := first.AddDictionary(runRound(&trainer, first, buildRoute))
	require.NotNil(t, second.CompressValue(buildRoute(1_000_000)))
	decoded, err := second.AppendDecoded([]byte("prefix"), StoredValue{Data: compressed, Size: len(policy)})
	require.NoError(t, err)
	require.Equal(t, "prefix"+string(policy), string(decoded))
}

func TestDictionaryOmitsWhatFewKeysContain(t *testing.T) {
	const secret = "hunter2-correct-horse"
	for keyCount, isIncluded := range map[int]bool{minOccurrenceCount - 1: false, sampleCount: true} {
		var trainer Trainer
		for number := range sampleCount {
			value := buildPolicy(number)
			if number < keyCount {
				value = append(value, bytes.Repeat([]byte(secret), 3)...)
			}
			for range 3 { // Rewrites of a key count once.
				trainer.ObserveValue(fmt.Append(nil, number), value)
			}
		}
		dictionary := trainer.ProposeDictionary(nil)
		require.NotEmpty(t, dictionary)
		require.Equal(t, isIncluded, bytes.Contains(dictionary, []byte(secret[:gramSize])), "in %d keys", keyCount)
	}
}

func TestDictionaryCountIsBounded(t *testing.T) {
	var dictionaries Dictionaries
	for range MaxDictionaryCount + 1 {
		dictionaries = dictionaries.AddDictionary([]byte("unrelated"))
	}
	require.Len(t, dictionaries, MaxDictionaryCount)
	require.Nil(t, runRound(new(Trainer), dictionaries, buildPolicy))
}

func TestOnlyValuesWithinTheSizeLimitsAreCompressed(t *testing.T) {
	for size, isCompressed := range map[int]bool{0: false, minValueSize - 1: false, minValueSize: true, MaxValueSize: true, MaxValueSize + 1: false} {
		compressed := Dictionaries(nil).CompressValue(make([]byte, size))
		require.Equal(t, isCompressed, compressed != nil, "size %d", size)
		if isCompressed {
			require.NoError(t, ValidateSizes(size, len(compressed)))
		}
	}
}

func FuzzAppendDecoded(f *testing.F) {
	dictionaries := Dictionaries{buildPolicy(1)}
	f.Add(dictionaries.CompressValue(buildPolicy(2)), uint16(len(buildPolicy(2))))
	f.Add([]byte{2, 0x10, 'x'}, uint16(1))
	f.Fuzz(func(t *testing.T, data []byte, size uint16) {
		buffer := bytes.Repeat([]byte{0xff}, int(size)+64)
		decoded, err := dictionaries.AppendDecoded(buffer[:0], StoredValue{Data: data, Size: int(size)})
		require.Equal(t, bytes.Repeat([]byte{0xff}, 64), buffer[size:], "the decoder wrote past the value")
		if err != nil {
			require.ErrorIs(t, err, ErrCorrupt)
		} else {
			require.Len(t, decoded, int(size))
		}
	})
}
