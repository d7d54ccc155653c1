// Package deliverytest makes snapshots for the tests of an agent's outputs.
package deliverytest

import (
	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/mirror/recordset"
)

// Deleted is the value that deletes its key.
const Deleted = "\x00deleted"

// ApplyWrite returns the snapshot after one transaction. previous may be nil.
func ApplyWrite(previous *delivery.Snapshot, values map[string]string) *delivery.Snapshot {
	next := delivery.Snapshot{Position: client.MirrorPosition{ClusterID: "cluster"}, IsRegistered: true}
	if previous != nil {
		next = *previous
	}
	next.Position.Index++
	next.Position.Cursor++
	next.Generation++
	builder := recordset.NewBuilder(next.Records)
	for key, value := range values {
		if value == Deleted {
			builder.DeleteRecord(key)
		} else {
			builder.PutRecord(&recordset.Record{Key: key, Value: []byte(value), Version: next.Position.Cursor})
		}
	}
	next.Records = builder.Build()
	return &next
}
