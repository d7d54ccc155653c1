package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"crypto/tls"
	"errors"
	"fmt"
	"io/fs"
	"net"
	"net/http"
	"net/url"
	"os"
	"slices"
	"strings"
	"sync/atomic"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// A request, and each page of a listing, has baseTimeout. An upload also has the time that it needs at minUploadRate bytes a second.
	baseTimeout   = 15 * time.Second
	minUploadRate = 256 << 10
	// maxAttemptCount covers a transient error, and reports an outage within seconds.
	maxAttemptCount = 4
)

// bucket stores each object with one request, so a crash leaves no incomplete upload that a listing would hide.
type bucket struct {
	client *minio.Client
	name   string
	// prefix is empty, or ends with a slash.
	prefix string
	// timeout is baseTimeout, except in tests.
	timeout time.Duration
	// hasAnswered distinguishes an outage from a wrong endpoint.
	hasAnswered atomic.Bool
}

func openBucket(location string) (Store, error) {
	name, prefix, _ := strings.Cut(location, "/")
	if err := s3utils.CheckValidBucketName(name); err != nil {
		return nil, fmt.Errorf("s3://%s: %w", location, err)
	}
	if prefix = strings.Trim(prefix, "/"); prefix != "" {
		prefix += "/"
	}
	endpointURL := cmp.Or(os.Getenv("AWS_ENDPOINT_URL_S3"), os.Getenv("AWS_ENDPOINT_URL"), "https://s3.amazonaws.com")
	endpoint, err := url.Parse(endpointURL)
	if err != nil || endpoint.Scheme != "https" && endpoint.Scheme != "http" || strings.Trim(endpoint.Path, "/") != "" {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q, expected https://HOST[:PORT] or http://HOST[:PORT]", endpointURL)
	}
	provider, err := selectCredentials()
	if err != nil {
		return nil, err
	}
	client, err := minio.New(endpoint.Host, &minio.Options{
		Creds: provider, Secure: endpoint.Scheme == "https", MaxRetries: maxAttemptCount,
		Region: cmp.Or(os.Getenv("AWS_REGION"), os.Getenv("AWS_DEFAULT_REGION")),
	})
	if err != nil {
		return nil, fmt.Errorf("AWS_ENDPOINT_URL is %q: %w", endpointURL, err)
	}
	return &bucket{client: client, name: name, prefix: prefix, timeout: baseTimeout}, nil
}

// selectCredentials uses only a source that the environment names. It never falls back to an instance's metadata service.
func selectCredentials() (*credentials.Credentials, error) {
	switch {
	case os.Getenv("AWS_ACCESS_KEY_ID") != "" && os.Getenv("AWS_SECRET_ACCESS_KEY") != "":
		return credentials.NewEnvAWS(), nil
	case os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE") != "": // As in the AWS SDKs, AWS_ENDPOINT_URL applies to every service.
		return credentials.NewIAM(cmp.Or(os.Getenv("AWS_ENDPOINT_URL_STS"), os.Getenv("AWS_ENDPOINT_URL"))), nil
	case cmp.Or(os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")) != "":
		return credentials.NewIAM(""), nil
	}
	return nil, errors.New("S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_WEB_IDENTITY_TOKEN_FILE and AWS_ROLE_ARN")
}

// wrapError returns fs.ErrNotExist only if S3 itself has said so, and a TransientError unless it has refused the request.
func (b *bucket) wrapError(operation, name string, err error) error {
	response := minio.ToErrorResponse(err)
	if err == nil || response.StatusCode != 0 {
		b.hasAnswered.Store(true)
	}
	if err == nil {
		return nil
	}
	cause := errors.New(err.Error()) // The absence of a token file must not match fs.ErrNotExist.
	switch {
	case isFromS3(response) && response.Code == minio.NoSuchKey:
		cause = fs.ErrNotExist
	case isFromS3(response) && isRefusal(response), !b.hasAnswered.Load() && isConfigurationError(err):
	case !isFromS3(response) && response.StatusCode == http.StatusNotFound:
		cause = TransientError{errors.New("the response has status 404 without an S3 error, so it may come from a proxy")}
	default:
		cause = TransientError{cause}
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, b.name, b.prefix, name, cause)
}

// isFromS3 reports whether the body was an S3 error. For any other, such as a proxy's, the library derives a code from the status.
func isFromS3(response minio.ErrorResponse) bool { return response.XMLName.Local == "Error" }

// isRefusal reports whether a repeat of the request would get the same response.
func isRefusal(response minio.ErrorResponse) bool {
	return response.StatusCode < http.StatusInternalServerError && response.StatusCode != http.StatusTooManyRequests &&
		!slices.Contains([]string{"RequestTimeout", "OperationAborted", "SlowDown", "InvalidRange", minio.PreconditionFailed}, response.Code)
}

// isConfigurationError reports whether err is typical of a wrong endpoint or token file.
func isConfigurationError(err error) bool {
	var networkError *net.OpError
	return errors.As(err, &networkError) && networkError.Op == "dial" || errors.As(err, new(*tls.CertificateVerificationError)) ||
		errors.Is(err, http.ErrSchemeMismatch) || errors.As(err, new(*fs.PathError)) || errors.As(err, new(credentials.ErrorResponse))
}

func (b *bucket) PutObject(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, b.timeout+time.Duration(len(data)/minUploadRate)*time.Second)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return b.wrapError("put", name, err)
}

// GetObject resumes an interrupted download for as long as each request adds to it.
func (b *bucket) GetObject(ctx context.Context, name string) ([]byte, error) {
	var received download
	for {
		previousSize := received.content.Len()
		err := b.continueDownload(ctx, name, &received)
		if err == nil || received.content.Len() <= previousSize {
			return received.content.Bytes(), b.wrapError("get", name, err)
		}
	}
}

// download is the start of the version of an object that has entityTag.
type download struct {
	content   bytes.Buffer
	entityTag string
}

func (b *bucket) continueDownload(ctx context.Context, name string, received *download) error {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	var options minio.GetObjectOptions
	if offset := int64(received.content.Len()); offset > 0 && received.entityTag != "" {
		if err := errors.Join(options.SetRange(offset, 0), options.SetMatchETag(received.entityTag)); err != nil {
			return err
		}
	}
	body, info, header, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, options)
	if err != nil {
		return err
	}
	defer body.Close()
	if header.Get("Content-Range") == "" { // The response is the whole object.
		received.content.Reset()
	}
	received.entityTag = info.ETag
	_, err = received.content.ReadFrom(body)
	return err
}

// ListObjects resumes an interrupted listing for as long as each request adds to it.
func (b *bucket) ListObjects(ctx context.Context) (objects []Object, err error) {
	for {
		previousCount := len(objects)
		objects, err = b.continueListing(ctx, objects)
		if err == nil || len(objects) == previousCount {
			return objects, b.wrapError("list", "", err)
		}
	}
}

func (b *bucket) continueListing(ctx context.Context, objects []Object) ([]Object, error) {
	ctx, cancel := context.WithCancelCause(ctx)
	defer cancel(nil)
	timer := time.AfterFunc(b.timeout, func() { cancel(fmt.Errorf("the next page did not arrive within %v", b.timeout)) })
	defer timer.Stop()
	options := minio.ListObjectsOptions{Prefix: b.prefix}
	if len(objects) > 0 {
		options.StartAfter = b.prefix + objects[len(objects)-1].Name
	}
	for info := range b.client.ListObjectsIter(ctx, b.name, options) {
		if info.Err != nil {
			return objects, cmp.Or(context.Cause(ctx), info.Err)
		}
		timer.Reset(b.timeout)
		// A common prefix follows the keys of its page, so it is no position from which to resume.
		if info.Key > options.StartAfter && !strings.HasSuffix(info.Key, "/") {
			objects = append(objects, Object{Name: strings.TrimPrefix(info.Key, b.prefix), Size: info.Size, ModificationTime: info.LastModified})
		}
	}
	return objects, context.Cause(ctx) // A cancellation ends the iterator without an error.
}

func (b *bucket) DeleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, b.timeout)
	defer cancel()
	err := b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{})
	if response := minio.ToErrorResponse(err); isFromS3(response) && response.Code == minio.NoSuchKey {
		return nil
	}
	return b.wrapError("delete", name, err)
}
