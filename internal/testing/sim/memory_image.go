package sim

import (
	"reflect"
	"strings"
	"unsafe"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/store"
)

// memoryImage holds the contents of the objects that some pointers reach. It restores them at their addresses, so
// that the closures which refer to them stay valid. It uses reflection so that a new field is restored too.
//
// It omits the store, which has memory outside the heap. The caller opens that again from the restored disk.
type memoryImage struct {
	contents map[objectKey]reflect.Value
	// store replaces every store in the restored objects. It is nil during the capture.
	store *store.Store
}

type objectKey struct {
	address    unsafe.Pointer
	objectType reflect.Type
}

// captureMemory leaves out the objects of omitted, which may be nil.
func captureMemory(root any, omitted *memoryImage) *memoryImage {
	image := &memoryImage{contents: map[objectKey]reflect.Value{}}
	image.captureObject(reflect.ValueOf(root))
	if omitted != nil {
		for key := range omitted.contents {
			delete(image.contents, key)
		}
	}
	return image
}

func (m *memoryImage) captureObject(pointer reflect.Value) {
	key := objectKey{pointer.UnsafePointer(), pointer.Type().Elem()}
	if _, isCaptured := m.contents[key]; isCaptured || pointer.IsNil() || isSharedType(key.objectType) {
		return
	}
	content := reflect.New(key.objectType).Elem()
	content.Set(pointer.Elem())
	m.contents[key] = content
	copyCollections(content, m.captureObject)
}

func (m *memoryImage) restoreMemory() {
	for key, content := range m.contents {
		object := reflect.NewAt(key.objectType, key.address).Elem()
		object.Set(content)
		copyCollections(object, m.replaceStore)
	}
}

func (m *memoryImage) replaceStore(pointer reflect.Value) {
	switch {
	case pointer.IsNil() || !pointer.CanSet():
	case pointer.Type() == reflect.TypeFor[*store.Store]():
		pointer.Set(reflect.ValueOf(m.store))
	case pointer.Type() == reflect.TypeFor[*store.Reader]():
		pointer.Set(reflect.ValueOf(m.store.Reader))
	}
}

// isSharedType reports whether objects of objectType are immutable, or are not in the memory of one process.
func isSharedType(objectType reflect.Type) bool {
	switch objectType {
	case reflect.TypeFor[simulation](), reflect.TypeFor[machine](), reflect.TypeFor[request](), reflect.TypeFor[batch.Batch](), reflect.TypeFor[batch.Cluster]():
		return true
	}
	switch path := objectType.PkgPath(); path[strings.LastIndex(path, "/")+1:] {
	case "store", "peerpb", "txn", "clusterstate", "config", "time":
		return true
	default:
		return false
	}
}

// copyCollections replaces each slice and map in value, which must be addressable, by a copy. It calls visit with each pointer.
func copyCollections(value reflect.Value, visit func(pointer reflect.Value)) {
	switch kind := value.Kind(); {
	case kind == reflect.Struct && !isSharedType(value.Type()):
		for index := range value.NumField() {
			field := value.Field(index)
			copyCollections(reflect.NewAt(field.Type(), field.Addr().UnsafePointer()).Elem(), visit)
		}
	case kind == reflect.Pointer:
		visit(value)
	case kind == reflect.Interface && value.Elem().Kind() == reflect.Pointer && value.Type() != reflect.TypeFor[error]():
		visit(value.Elem())
	case kind == reflect.Slice && !value.IsNil():
		copied := reflect.MakeSlice(value.Type(), value.Len(), value.Cap())
		reflect.Copy(copied, value)
		value.Set(copied)
		fallthrough
	case kind == reflect.Array:
		for index := 0; index < value.Len() && value.Type().Elem().Kind() >= reflect.Array; index++ {
			copyCollections(value.Index(index), visit)
		}
	case kind == reflect.Map && !value.IsNil():
		copied, element := reflect.MakeMapWithSize(value.Type(), value.Len()), reflect.New(value.Type().Elem()).Elem()
		for key, original := range value.Seq2() {
			element.Set(original)
			copyCollections(element, visit)
			copied.SetMapIndex(key, element)
		}
		value.Set(copied)
	}
}
