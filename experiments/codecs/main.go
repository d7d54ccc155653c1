// Command codecs compares ways to compress values; see journal/value-compression.md.
// Each file that it is given is one value. Without any, it uses the benchmark's policies.
package main

import (
	"bytes"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"slices"
	"time"

	"github.com/klauspost/compress/s2"
	"github.com/klauspost/compress/zstd"
	"github.com/pierrec/lz4/v4"

	"github.com/dosmark/tidemark/internal/testing/bench/workload"
)

const (
	trainingCount = 256
	// batchLength is the number of values in a batch at 20,000 writes/s.
	batchLength = 20
)

// codec's functions write into buffer.
type codec struct {
	name           string
	encode, decode func(buffer, input []byte) []byte
}

func main() {
	values := loadValues(os.Args[1:])
	if len(values) <= trainingCount {
		log.Fatalf("there are %d values, expected more than %d", len(values), trainingCount)
	}
	dictionary, values := buildDictionary(values[:trainingCount]), values[trainingCount:]
	var batches [][]byte
	for group := range slices.Chunk(values, batchLength) {
		batches = append(batches, bytes.Join(group, nil))
	}
	for _, c := range listCodecs(nil) {
		measureCodec("each value", c, values)
		measureCodec("each batch", c, batches)
	}
	for _, c := range listCodecs(dictionary) {
		measureCodec("dictionary", c, values)
	}
}

func loadValues(paths []string) (values [][]byte) {
	for _, path := range paths {
		values = append(values, requireResult(os.ReadFile(path)))
	}
	for id := uint32(0); len(paths) == 0 && id < 40_000; id++ {
		values = append(values, workload.Dataset{Seed: 1, ValueSize: 1 << 10}.GenerateValue(id))
	}
	rand.Shuffle(len(values), func(i, j int) { values[i], values[j] = values[j], values[i] })
	return values
}

func listCodecs(dictionary []byte) []codec {
	var fast lz4.Compressor
	thorough := lz4.CompressorHC{Level: lz4.Level1}
	newLZ4 := func(name string, compress func(input, buffer, dictionary []byte) (int, error)) codec {
		return codec{
			name,
			func(buffer, input []byte) []byte { return buffer[:requireResult(compress(input, buffer, dictionary))] },
			func(buffer, input []byte) []byte {
				return buffer[:requireResult(lz4.UncompressBlockWithDict(input, buffer, dictionary))]
			},
		}
	}
	encodeS2, decodeS2 := s2.Encode, s2.Decode //nolint:staticcheck // Its successor has no dictionaries.
	encoderOptions, decoderOptions := []zstd.EOption{zstd.WithEncoderLevel(zstd.SpeedFastest), zstd.WithEncoderCRC(false)}, []zstd.DOption{}
	if dictionary != nil {
		indexed := s2.MakeDict(dictionary, nil)
		encodeS2, decodeS2 = indexed.Encode, indexed.Decode //nolint:staticcheck // As above.
		encoderOptions = append(encoderOptions, zstd.WithEncoderDictRaw(1, dictionary))
		decoderOptions = append(decoderOptions, zstd.WithDecoderDictRaw(1, dictionary))
	}
	encoder, decoder := requireResult(zstd.NewWriter(nil, encoderOptions...)), requireResult(zstd.NewReader(nil, decoderOptions...))
	return []codec{
		newLZ4("LZ4", fast.CompressBlockWithDict),
		newLZ4("LZ4 HC", thorough.CompressBlockWithDict),
		{"S2", encodeS2, func(buffer, input []byte) []byte { return requireResult(decodeS2(buffer, input)) }},
		{
			"Zstandard",
			func(buffer, input []byte) []byte { return encoder.EncodeAll(input, buffer[:0]) },
			func(buffer, input []byte) []byte { return requireResult(decoder.DecodeAll(input, buffer[:0])) },
		},
	}
}

// measureCodec reports the best of five passes.
func measureCodec(unit string, c codec, inputs [][]byte) {
	buffer := make([]byte, 4<<20)
	var outputs [][]byte
	var inputSize, outputSize float64
	for _, input := range inputs {
		output := bytes.Clone(c.encode(buffer, input))
		if !bytes.Equal(c.decode(buffer, output), input) {
			log.Fatalf("%s does not return its input", c.name)
		}
		outputs, inputSize, outputSize = append(outputs, output), inputSize+float64(len(input)), outputSize+float64(len(output))
	}
	timePerKiB := func(transform func(buffer, input []byte) []byte, inputs [][]byte) float64 {
		best := time.Hour
		for range 5 {
			startedAt := time.Now()
			for _, input := range inputs {
				transform(buffer, input)
			}
			best = min(best, time.Since(startedAt))
		}
		return float64(best.Nanoseconds()) / inputSize * 1024
	}
	fmt.Printf("%-10s  %-9s  ratio %.2f  encode %5.0f  decode %4.0f ns/KiB\n",
		unit, c.name, inputSize/outputSize, timePerKiB(c.encode, inputs), timePerKiB(c.decode, outputs))
}

func requireResult[T any](result T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return result
}
