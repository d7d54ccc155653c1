package continuous

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"maps"
	"slices"
	"strings"
	"time"

	"github.com/dosmark/tidemark/internal/cli/backup/objectstore"
)

// catalog is what a listing, the head and the manifests say about a backup.
type catalog struct {
	// clusterID is empty if there is neither a head nor a manifest.
	clusterID string
	head      head
	// headError is set if the head is absent or corrupt.
	headError error
	// snapshots and journal are in index order.
	snapshots []manifest
	journal   []journalObject
	// damagedManifests has the error of each listed manifest that is corrupt or absent, by index.
	damagedManifests map[uint64]error
	// uploads has the parts of each upload ID. Temporary files have the ID 0.
	uploads map[uint64][]objectstore.Object
	// newestTime is the latest modification time, which stands for the store's clock.
	newestTime time.Time
}

// parseName reports whether name is exactly the result of format for two or one numbers, which it sets.
func parseName(name, format string, numbers ...*uint64) bool {
	pointers, values := make([]any, len(numbers)), make([]any, len(numbers))
	for i := range numbers {
		pointers[i] = numbers[i]
	}
	_, err := fmt.Sscanf(name, format, pointers...)
	for i := range numbers {
		values[i] = *numbers[i]
	}
	return err == nil && fmt.Sprintf(format, values...) == name
}

// isDamage distinguishes a bad object from an outage of the store.
func isDamage(err error) bool { return errors.Is(err, errCorrupt) || errors.Is(err, fs.ErrNotExist) }

// listObjectsWith returns a listing, in name order, that has the existing object expectedName unless that is empty.
// Any other listing may lack more objects, so nothing follows from it.
func (r repository) listObjectsWith(ctx context.Context, expectedName string) ([]objectstore.Object, error) {
	for range readAttemptCount {
		objects, err := r.ListObjects(ctx)
		if err != nil || expectedName == "" || slices.ContainsFunc(objects, func(object objectstore.Object) bool { return object.Name == expectedName }) {
			slices.SortFunc(objects, func(a, b objectstore.Object) int { return strings.Compare(a.Name, b.Name) })
			return objects, err
		}
	}
	return nil, fmt.Errorf(`the store has the object %s but does not list it, so a restore would find no backup; some servers do that if the URL has "//", "/./" or "/../" in its prefix`, expectedName)
}

// loadCatalog ignores the objects whose names are not those of a backup. It fails if the objects name several clusters.
func (r repository) loadCatalog(ctx context.Context) (c *catalog, err error) {
	isAbsent := func(err error) bool { return errors.Is(err, fs.ErrNotExist) }
	for range readAttemptCount {
		// The retention may have deleted a manifest since the listing. Only the next listing shows that.
		if c, err = r.loadCatalogOnce(ctx); err != nil || !slices.ContainsFunc(slices.Collect(maps.Values(c.damagedManifests)), isAbsent) {
			break
		}
	}
	return c, err
}

func (r repository) loadCatalogOnce(ctx context.Context) (*catalog, error) {
	c := &catalog{damagedManifests: map[uint64]error{}, uploads: map[uint64][]objectstore.Object{}}
	// The head is read first, so that the listing has every object that it counts.
	c.headError = r.readJSON(ctx, headName, &c.head)
	if c.headError != nil && !isDamage(c.headError) {
		return nil, c.headError
	}
	c.clusterID = c.head.ClusterID
	expectedName := ""
	if c.headError == nil {
		expectedName = headName
	}
	objects, err := r.listObjectsWith(ctx, expectedName)
	if err != nil {
		return nil, err
	}
	for _, object := range objects {
		var first, second uint64
		switch {
		case parseName(object.Name, journalNameFormat, &first, &second) && first <= second:
			c.journal = append(c.journal, journalObject{firstIndex: first, lastIndex: second, size: object.Size, storeTime: object.ModificationTime.Unix()})
		case parseName(object.Name, partNameFormat, &first, &second):
			c.uploads[first] = append(c.uploads[first], object)
		case strings.HasPrefix(object.Name, objectstore.TemporaryPrefix):
			c.uploads[0] = append(c.uploads[0], object)
		case parseName(object.Name, manifestNameFormat, &first):
			if err := c.loadManifest(ctx, r, first); err != nil {
				return nil, err
			}
		default:
			continue
		}
		if object.ModificationTime.After(c.newestTime) {
			c.newestTime = object.ModificationTime
		}
	}
	return c, nil
}

func (c *catalog) loadManifest(ctx context.Context, r repository, index uint64) error {
	var snapshot manifest
	name := fmt.Sprintf(manifestNameFormat, index)
	switch err := r.readJSON(ctx, name, &snapshot); {
	case isDamage(err):
		c.damagedManifests[index] = err
	case err != nil:
		return err
	case c.clusterID != "" && snapshot.ClusterID != c.clusterID:
		return newForeignError(name, snapshot.ClusterID, c.clusterID)
	default:
		c.clusterID, c.snapshots = snapshot.ClusterID, append(c.snapshots, snapshot)
	}
	return nil
}

// isWhole reports whether the listing has every part of snapshot, and no follower has found one damaged.
func (c *catalog) isWhole(snapshot manifest) bool {
	return !snapshot.IsDamaged && int64(len(c.uploads[snapshot.UploadID]))*partSize >= snapshot.Size
}

// findChain returns the objects that hold the batches after index without a gap, and the index at which they end.
func (c *catalog) findChain(index uint64) (chain []journalObject, endIndex uint64) {
	for _, object := range c.journal {
		if object.firstIndex > index+1 {
			break
		}
		if object.lastIndex > index {
			chain, index = append(chain, object), object.lastIndex
		}
	}
	return chain, index
}

// getEndIndex returns the highest index that any object names.
func (c *catalog) getEndIndex() uint64 {
	endIndex := c.head.Index
	if len(c.snapshots) > 0 {
		endIndex = max(endIndex, c.snapshots[len(c.snapshots)-1].Position.Index)
	}
	if len(c.journal) > 0 {
		endIndex = max(endIndex, slices.MaxFunc(c.journal, func(a, b journalObject) int { return cmp.Compare(a.lastIndex, b.lastIndex) }).lastIndex)
	}
	return endIndex
}

func sumSizes(objects []journalObject) (size int64) {
	for _, object := range objects {
		size += object.size
	}
	return size
}
