package objectstore

import (
	"bytes"
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"net/url"
	"os"
	"strings"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/minio/minio-go/v7/pkg/s3utils"
)

const (
	// A request has baseTimeout, and an upload also the time that it needs at minUploadRate bytes a second.
	baseTimeout   = 15 * time.Second
	minUploadRate = 256 << 10
	// downloadTimeout is for an object of any size.
	downloadTimeout = 3 * time.Minute
	// maxAttemptCount covers a transient error, and reports an outage within seconds.
	maxAttemptCount = 4
)

// bucket stores each object with one request, so a crash leaves no incomplete upload that a listing would hide.
type bucket struct {
	client *minio.Client
	name   string
	// prefix is empty, or ends with a slash.
	prefix string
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
	return &bucket{client: client, name: name, prefix: prefix}, nil
}

// selectCredentials uses only a source that the environment names. It never falls back to an instance's metadata service.
func selectCredentials() (*credentials.Credentials, error) {
	switch {
	case os.Getenv("AWS_ACCESS_KEY_ID") != "" && os.Getenv("AWS_SECRET_ACCESS_KEY") != "":
		return credentials.NewEnvAWS(), nil
	case cmp.Or(os.Getenv("AWS_WEB_IDENTITY_TOKEN_FILE"), os.Getenv("AWS_CONTAINER_CREDENTIALS_FULL_URI"), os.Getenv("AWS_CONTAINER_CREDENTIALS_RELATIVE_URI")) != "":
		return credentials.NewIAM(""), nil
	}
	return nil, errors.New("S3 needs credentials: set AWS_ACCESS_KEY_ID and AWS_SECRET_ACCESS_KEY, or AWS_WEB_IDENTITY_TOKEN_FILE and AWS_ROLE_ARN")
}

func (b *bucket) wrapError(operation, name string, err error) error {
	if err == nil {
		return nil
	}
	if minio.ToErrorResponse(err).Code == minio.NoSuchKey {
		err = fs.ErrNotExist
	}
	return fmt.Errorf("%s s3://%s/%s%s: %w", operation, b.name, b.prefix, name, err)
}

func (b *bucket) PutObject(ctx context.Context, name string, data []byte) error {
	ctx, cancel := context.WithTimeout(ctx, baseTimeout+time.Duration(len(data)/minUploadRate)*time.Second)
	defer cancel()
	options := minio.PutObjectOptions{DisableMultipart: true, SendContentMd5: true}
	_, err := b.client.PutObject(ctx, b.name, b.prefix+name, bytes.NewReader(data), int64(len(data)), options)
	return b.wrapError("put", name, err)
}

func (b *bucket) GetObject(ctx context.Context, name string) ([]byte, error) {
	ctx, cancel := context.WithTimeout(ctx, downloadTimeout)
	defer cancel()
	body, _, _, err := minio.Core{Client: b.client}.GetObject(ctx, b.name, b.prefix+name, minio.GetObjectOptions{})
	if err != nil {
		return nil, b.wrapError("get", name, err)
	}
	defer body.Close()
	data, err := io.ReadAll(body)
	return data, b.wrapError("get", name, err)
}

func (b *bucket) ListObjects(ctx context.Context) (objects []Object, _ error) {
	for info := range b.client.ListObjectsIter(ctx, b.name, minio.ListObjectsOptions{Prefix: b.prefix}) {
		if info.Err != nil {
			return nil, b.wrapError("list", "", info.Err)
		}
		objects = append(objects, Object{Name: strings.TrimPrefix(info.Key, b.prefix), Size: info.Size, ModificationTime: info.LastModified})
	}
	return objects, ctx.Err() // A cancellation ends the iterator without an error.
}

func (b *bucket) DeleteObject(ctx context.Context, name string) error {
	ctx, cancel := context.WithTimeout(ctx, baseTimeout)
	defer cancel()
	return b.wrapError("delete", name, b.client.RemoveObject(ctx, b.name, b.prefix+name, minio.RemoveObjectOptions{}))
}
