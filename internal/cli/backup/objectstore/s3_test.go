package objectstore

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/http"
	"net/http/httptest"
	"os"
	"path/filepath"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/require"
)

// startBucket passes each request to handle, with its number from 1.
func startBucket(t *testing.T, handle func(writer http.ResponseWriter, request *http.Request, number int64)) *bucket {
	var requestCount atomic.Int64
	server := httptest.NewServer(http.HandlerFunc(func(writer http.ResponseWriter, request *http.Request) { handle(writer, request, requestCount.Add(1)) }))
	t.Cleanup(server.Close)
	for name, value := range map[string]string{"AWS_ENDPOINT_URL_S3": server.URL, "AWS_REGION": "us-east-1", "AWS_ACCESS_KEY_ID": "dummy", "AWS_SECRET_ACCESS_KEY": "dummy"} {
		t.Setenv(name, value)
	}
	objects, err := Open("s3://backups/main")
	require.NoError(t, err)
	return objects.(*bucket)
}

func sendS3Error(writer http.ResponseWriter, status int, code string) {
	writer.WriteHeader(status)
	fmt.Fprintf(writer, "<Error><Code>%s</Code><Message>%[1]s</Message></Error>", code)
}

func sendObject(writer http.ResponseWriter, request *http.Request, content string) {
	writer.Header().Set("ETag", fmt.Sprintf("%q", content))
	http.ServeContent(writer, request, "", time.Now(), strings.NewReader(content))
}

// truncatingWriter sends the first bytes of a body, and then calls interrupt.
type truncatingWriter struct {
	http.ResponseWriter
	interrupt func()
}

func (w truncatingWriter) Write(data []byte) (int, error) {
	count, err := w.ResponseWriter.Write(data[:min(3, len(data))])
	if count < len(data) {
		w.ResponseWriter.(http.Flusher).Flush()
		w.interrupt()
		panic(http.ErrAbortHandler)
	}
	return count, err
}

func TestOnlyAnS3ErrorProvesThatAnObjectIsAbsent(t *testing.T) {
	b := startBucket(t, func(writer http.ResponseWriter, request *http.Request, _ int64) {
		if strings.HasSuffix(request.URL.Path, "/absent") {
			sendS3Error(writer, http.StatusNotFound, "NoSuchKey")
		} else {
			http.NotFound(writer, request)
		}
	})
	_, err := b.GetObject(t.Context(), "absent")
	require.ErrorIs(t, err, fs.ErrNotExist)
	require.NoError(t, b.DeleteObject(t.Context(), "absent"))
	_, err = b.GetObject(t.Context(), "unrouted")
	require.NotErrorIs(t, err, fs.ErrNotExist)
	require.ErrorAs(t, err, new(TransientError))
	require.ErrorAs(t, b.DeleteObject(t.Context(), "unrouted"), new(TransientError))
}

func TestInterruptedDownloadResumes(t *testing.T) {
	for _, isStalled := range []bool{false, true} {
		b := startBucket(t, func(writer http.ResponseWriter, request *http.Request, _ int64) {
			sendObject(truncatingWriter{writer, func() {
				if isStalled {
					<-request.Context().Done()
				}
			}}, request, "12345678")
		})
		b.timeout = 300 * time.Millisecond
		data, err := NewRetryingStore(b, func(error) {}).GetObject(t.Context(), "object")
		require.NoError(t, err)
		require.Equal(t, "12345678", string(data))
	}
}

func TestResumedDownloadDoesNotMixVersions(t *testing.T) {
	for _, ignoresRange := range []bool{false, true} {
		b := startBucket(t, func(writer http.ResponseWriter, request *http.Request, number int64) {
			if ignoresRange {
				clear(request.Header)
			}
			if number == 1 {
				sendObject(truncatingWriter{writer, func() {}}, request, "old content")
			} else {
				sendObject(writer, request, "new content")
			}
		})
		data, err := NewRetryingStore(b, func(error) {}).GetObject(t.Context(), "object")
		require.NoError(t, err)
		require.Equal(t, "new content", string(data))
	}
}

func TestStalledListingResumes(t *testing.T) {
	var hasStalled atomic.Bool
	b := startBucket(t, func(writer http.ResponseWriter, request *http.Request, _ int64) {
		const page = "<ListBucketResult><IsTruncated>%t</IsTruncated><NextContinuationToken>t</NextContinuationToken><Contents><Key>main/%s</Key></Contents></ListBucketResult>"
		switch query := request.URL.Query(); {
		case query.Has("continuation-token"):
			hasStalled.Store(true)
			fmt.Fprintf(truncatingWriter{writer, func() { <-request.Context().Done() }}, page, false, "b")
		case query.Get("start-after") == "main/a":
			fmt.Fprintf(writer, page, false, "b")
		default:
			fmt.Fprintf(writer, page, true, "a")
		}
	})
	b.timeout = 300 * time.Millisecond
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	objects, err := NewRetryingStore(b, func(error) {}).ListObjects(ctx)
	require.NoError(t, err)
	require.Equal(t, []Object{{Name: "a"}, {Name: "b"}}, objects)
	require.True(t, hasStalled.Load())
}

func TestThrottledRequestIsRetriedAndARefusedOneIsNot(t *testing.T) {
	b := startBucket(t, func(writer http.ResponseWriter, request *http.Request, number int64) {
		switch {
		case request.Method == http.MethodDelete:
			sendS3Error(writer, http.StatusForbidden, "AccessDenied")
		case number <= maxAttemptCount:
			sendS3Error(writer, http.StatusServiceUnavailable, "SlowDown")
		default:
			sendObject(writer, request, "content")
		}
	})
	retryCount := 0
	objects := NewRetryingStore(b, func(error) { retryCount++ })
	data, err := objects.GetObject(t.Context(), "object")
	require.NoError(t, err)
	require.Equal(t, "content", string(data))
	require.ErrorContains(t, objects.DeleteObject(t.Context(), "object"), "AccessDenied")
	require.Equal(t, 1, retryCount)
}

// recordingTransport sends nothing.
type recordingTransport struct{ urls bytes.Buffer }

func (r *recordingTransport) RoundTrip(request *http.Request) (*http.Response, error) {
	r.urls.WriteString(request.URL.String())
	return nil, errors.New("the request was only recorded")
}

func TestWebIdentityTokenGoesToTheConfiguredEndpoint(t *testing.T) {
	tokenPath := filepath.Join(t.TempDir(), "token")
	require.NoError(t, os.WriteFile(tokenPath, []byte("token"), 0o600))
	t.Setenv("AWS_ACCESS_KEY_ID", "")
	t.Setenv("AWS_WEB_IDENTITY_TOKEN_FILE", tokenPath)
	t.Setenv("AWS_ENDPOINT_URL", "http://storage.test")
	for stsURL, expectedURL := range map[string]string{"": "http://storage.test", "http://sts.test": "http://sts.test"} {
		t.Setenv("AWS_ENDPOINT_URL_STS", stsURL)
		provider, err := selectCredentials()
		require.NoError(t, err)
		var transport recordingTransport
		_, err = provider.GetWithContext(&credentials.CredContext{Client: &http.Client{Transport: &transport}})
		require.ErrorContains(t, err, "only recorded")
		require.Equal(t, expectedURL, transport.urls.String())
	}
}

func TestDownloadThatFailsAfterItsLastByteIsRepeated(t *testing.T) {
	b := startBucket(t, func(writer http.ResponseWriter, request *http.Request, number int64) {
		switch {
		case number == 1: // The body is chunked, and lacks only its terminator.
			writer.Header().Set("ETag", `"tag"`)
			writer.Header().Set("Last-Modified", time.Now().UTC().Format(http.TimeFormat))
			fmt.Fprint(truncatingWriter{writer, func() {}}, "abc and the terminator")
		case request.Header.Get("Range") != "":
			sendS3Error(writer, http.StatusRequestedRangeNotSatisfiable, "InvalidRange")
		default:
			sendObject(writer, request, "abc")
		}
	})
	data, err := NewRetryingStore(b, func(error) {}).GetObject(t.Context(), "object")
	require.NoError(t, err)
	require.Equal(t, "abc", string(data))
}
