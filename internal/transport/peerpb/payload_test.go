package peerpb

import (
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"
)

// FuzzPayloadCodec compares the handwritten codec with protobuf's own.
func FuzzPayloadCodec(f *testing.F) {
	seed, err := proto.Marshal(&ReadValuesResponse{Values: [][]byte{[]byte("a"), {}, make([]byte, 300)}, MissingRanges: []*VersionRange{{First: 1, Last: 9}}, ReadNanos: 5})
	require.NoError(f, err)
	f.Add(seed)
	f.Add(seed[:len(seed)/2])
	f.Fuzz(func(t *testing.T, data []byte) {
		var decoded, expected, reencoded ReadValuesResponse
		discarding := proto.UnmarshalOptions{DiscardUnknown: true}
		if decoded.UnmarshalOwned(data) != nil {
			require.NotEqual(t, seed, data)
			return
		}
		if discarding.Unmarshal(data, &expected) != nil {
			return // The generated decoder of the other fields accepts some input that protobuf's rejects.
		}
		encoded, err := decoded.MarshalVT()
		require.NoError(t, err)
		require.NoError(t, discarding.Unmarshal(encoded, &reencoded))
		require.True(t, proto.Equal(&expected, &reencoded))
	})
}
