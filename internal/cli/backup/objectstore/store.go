// Package objectstore keeps small, whole objects in a directory or under a prefix of an S3 bucket.
package objectstore

import (
	"context"
	"fmt"
	"strings"
	"time"
)

// Store is a flat set of objects. It is safe for concurrent use.
type Store interface {
	// PutObject durably creates or replaces an object. A reader sees all of data or none.
	PutObject(ctx context.Context, name string, data []byte) error
	// GetObject fails with fs.ErrNotExist if the object is absent.
	GetObject(ctx context.Context, name string) ([]byte, error)
	ListObjects(ctx context.Context) ([]Object, error)
	// DeleteObject succeeds if the object is absent.
	DeleteObject(ctx context.Context, name string) error
}

// Object is an element of a listing.
type Object struct {
	Name string
	Size int64
	// ModificationTime is from the store's clock.
	ModificationTime time.Time
}

// Open returns the store at url, which is s3://BUCKET/PREFIX or the path of a directory. It sends no request.
func Open(url string) (Store, error) {
	scheme, location, hasScheme := strings.Cut(url, "://")
	switch {
	case !hasScheme && strings.HasPrefix(strings.ToLower(url), "s3:"): // Cleaning a URL as a path removes one slash.
		return nil, fmt.Errorf("%s is malformed: expected s3://BUCKET/PREFIX, or ./%[1]s for a directory with that name", url)
	case !hasScheme:
		return directory(url), nil
	case strings.EqualFold(scheme, "s3"):
		return openBucket(location)
	}
	return nil, fmt.Errorf("the scheme of %s is unsupported: expected s3://BUCKET/PREFIX, or a path", url)
}
