package sequencer

import (
	"crypto/sha256"
	"encoding/binary"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/txn"
	"github.com/dosmark/tidemark/internal/model/wire"
	"github.com/dosmark/tidemark/internal/store"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const refusalSecretSetting = "refusal-secret"

// RefusalSecret is the key of the fingerprints of refused writes. Only voters
// hold it, so a replica cannot test guesses of a refused key or value (P2).
type RefusalSecret [32]byte

// GetID returns a hash that identifies the secret in the journal.
func (s RefusalSecret) GetID() string {
	hash := sha256.Sum256(s[:])
	return string(hash[:16])
}

// GetRefusalSecretID returns the ID of the secret that the cluster uses, or "" if it has none yet.
func GetRefusalSecretID(state *clusterstate.State) string { return decodeSecretRow(state).id }

// secretRow is the value of refusalSecretSetting.
type secretRow struct {
	id string
	// generation counts the secrets so far, and is 0 without the row.
	generation uint64
	// Every refusal after startCursor is under this secret.
	startCursor uint64
}

func decodeSecretRow(state *clusterstate.State) secretRow {
	decoder := wire.NewDecoder([]byte(state.GetRows(clusterstate.Settings).GetValue(refusalSecretSetting)), 0)
	return secretRow{id: string(decoder.ReadSized()), generation: decoder.ReadUvarint(), startCursor: decoder.ReadUvarint()}
}

// SetRefusalSecret must precede the first call of Add. If the cluster uses another secret, this one replaces it.
func (s *Sequencer) SetRefusalSecret(secret RefusalSecret) { s.refusalSecret = secret }

// publishRefusalSecret sets s.secretRow, and changes the row unless it already names s.refusalSecret.
func (s *Sequencer) publishRefusalSecret() {
	cluster := s.builder.GetCluster()
	if s.secretRow.generation > 0 || !cluster.GetFeatures().HasRefusalSecret {
		return
	}
	s.secretRow = decodeSecretRow(cluster.State)
	if s.secretRow.id == s.refusalSecret.GetID() {
		return
	}
	s.secretRow = secretRow{id: s.refusalSecret.GetID(), generation: s.secretRow.generation + 1, startCursor: s.builder.GetCursor()}
	value := binary.AppendUvarint(wire.AppendSized(nil, s.secretRow.id), s.secretRow.generation)
	value = binary.AppendUvarint(value, s.secretRow.startCursor)
	s.builder.ChangeState(clusterstate.Change{Table: clusterstate.Settings, Key: refusalSecretSetting, Value: string(value)})
}

// computeRefusalFingerprint returns what the request table keeps of a refused write. Format version 3 keeps only its shape.
func (s *Sequencer) computeRefusalFingerprint(write *peerpb.ForwardedWrite) uint32 {
	if s.secretRow.generation == 0 || write.GetTransaction() == nil {
		return txn.ComputeShapeFingerprint(write.GetTransaction())
	}
	return s.computeSecretFingerprint(write)
}

func (s *Sequencer) computeSecretFingerprint(write *peerpb.ForwardedWrite) uint32 {
	input := append(append(make([]byte, 0, 64), s.refusalSecret[:]...), write.RequestId...)
	hash := sha256.Sum256(binary.LittleEndian.AppendUint32(input, s.computeKeyedFingerprint(write)))
	return binary.LittleEndian.Uint32(hash[:])
}

// answerRetryOfRefusal is answerRetry for a first attempt that was refused. The outcome
// is unknown if its fingerprint may be only a shape, or under a secret that this writer lacks.
func (s *Sequencer) answerRetryOfRefusal(entry *batch.Entry, first store.RequestResult, write *peerpb.ForwardedWrite) {
	transaction := write.GetTransaction()
	canCompare := s.secretRow.generation > 0 && (transaction != nil || write.KeyedFingerprint != nil)
	switch {
	case first.Fingerprint == txn.ComputeShapeFingerprint(nil) && (transaction == nil || first.Outcome == batch.OutcomeForbidden):
		repeatResult(entry, first, true) // The first attempt had no transaction: it was a command, or a denied close request.
	case canCompare && first.Fingerprint == s.computeSecretFingerprint(write):
		repeatResult(entry, first, true)
	case canCompare && first.Cursor > s.secretRow.startCursor:
		entry.Outcome = batch.OutcomeIDReused
	case s.secretRow.generation <= 1 && transaction != nil && first.Fingerprint != txn.ComputeShapeFingerprint(transaction):
		entry.Outcome = batch.OutcomeIDReused // There was no earlier secret.
	default:
		entry.Outcome = batch.OutcomeExpired
	}
}
