package sequencer

import (
	"cmp"
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// validateWrite returns an error unless this release understands all of write.
func validateWrite(write *peerpb.ForwardedWrite) error {
	if err := write.CheckKnownFields(); err != nil {
		return err
	}
	if len(write.EncodedValues) > 0 {
		return errors.New("the write's values were not decoded")
	}
	if size := len(write.RequestId); size != 0 && size != len(batch.RequestID{}) {
		return fmt.Errorf("request ID has %d bytes, expected %d", size, len(batch.RequestID{}))
	}
	switch kind := write.Kind.(type) {
	case nil:
		return errors.New("the write has no kind")
	case *peerpb.ForwardedWrite_Transaction:
		return txn.Validate(kind.Transaction)
	case *peerpb.ForwardedWrite_Lease:
		return kind.Lease.Validate()
	case *peerpb.ForwardedWrite_StateUpdate:
		_, err := DecodeGrantEdit(kind.StateUpdate.GetGrantEdit())
		return cmp.Or(kind.StateUpdate.Validate(), err)
	case *peerpb.ForwardedWrite_UpgradeVersion:
		if kind.UpgradeVersion > batch.LatestFormatVersion {
			return fmt.Errorf("format version %d is %w", kind.UpgradeVersion, wire.ErrUnsupported)
		}
	}
	return nil
}
