package objectstore

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMalformedS3URLIsNotADirectory(t *testing.T) {
	for _, url := range []string{"s3:/bucket/prefix", "S3:bucket"} {
		_, err := Open(url)
		require.ErrorContains(t, err, "expected s3://BUCKET/PREFIX", url)
		objects, err := Open("./" + url)
		require.NoError(t, err)
		require.Equal(t, directory("./"+url), objects)
	}
}
