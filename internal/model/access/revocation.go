package access

import (
	"encoding/binary"
	"fmt"
	"strings"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/model/wire"
)

// clusterstate.Revocations has three kinds of row, which the sizes of their keys tell apart:
//
//   - An identity.Client.Certificate denies that key.
//   - namePrefix, a sized role, a sized name and a big-endian issue time deny each certificate
//     of that role and name that was issued no later. Rows are only added, so none weakens another.
//   - reviewKey denies everyone except the voters and the key in its value.
//
// The value of the first two is a description for operators.
const (
	namePrefix = "certificates named "
	reviewKey  = "review"
)

// ErrUnreviewed is the denial of a restored cluster whose access no administrator has approved.
var ErrUnreviewed = fmt.Errorf("%w: the cluster was restored from a backup, and admits only its reviewer until tidemark admin permissions approve", ErrDenied)

// NewKeyRevocation returns the row that denies every certificate with the key of subject.
func NewKeyRevocation(subject identity.Client, description string) clusterstate.Change {
	return clusterstate.Change{Table: clusterstate.Revocations, Key: subject.Certificate, Value: description}
}

// NewNameRevocation returns the row that denies every certificate with the role and name of subject, unless it was issued later.
func NewNameRevocation(subject identity.Client, description string) clusterstate.Change {
	return clusterstate.Change{Table: clusterstate.Revocations, Key: encodeNameKey(subject), Value: description}
}

func encodeNameKey(subject identity.Client) string {
	key := append(make([]byte, 0, 128), namePrefix...)
	key = wire.AppendSized(wire.AppendSized(key, subject.Role), subject.Name)
	return string(binary.BigEndian.AppendUint64(key, subject.IssueTime))
}

// NewReview returns the row that admits only reviewer and the voters. The zero reviewer ends the review.
func NewReview(reviewer identity.Client) clusterstate.Change {
	return clusterstate.Change{Table: clusterstate.Revocations, Key: reviewKey, Value: reviewer.Certificate}
}

// NewRevocationError returns the denial of a revoked certificate.
func NewRevocationError(subject identity.Client) error {
	return fmt.Errorf("%w: the certificate of %v is revoked", ErrDenied, subject)
}

// IsRevoked reports whether revocations denies the key of subject, or its name at its issue time.
func IsRevoked(revocations *clusterstate.Rows, subject identity.Client) bool {
	if revocations.GetCount() == 0 {
		return false
	}
	if revocations.GetValue(subject.Certificate) != "" {
		return true
	}
	ownKey := encodeNameKey(subject)
	for nextKey := range revocations.ListFrom(ownKey) {
		return strings.HasPrefix(nextKey, ownKey[:len(ownKey)-binary.Size(subject.IssueTime)])
	}
	return false
}

// CheckRevocation returns an error if the certificate of subject is revoked.
func (p Policy) CheckRevocation(subject identity.Client) error {
	if IsRevoked(p.Revocations, subject) {
		return NewRevocationError(subject)
	}
	return nil
}

// CheckCertificate returns an error if the certificate of caller is revoked, or may have been after the backup that the cluster was restored from.
func (p Policy) CheckCertificate(caller identity.Client) error {
	if err := p.CheckRevocation(caller); err != nil {
		return err
	}
	reviewerKey := p.Revocations.GetValue(reviewKey)
	if reviewerKey != "" && caller.Certificate != reviewerKey && caller.Role != identity.RoleVoter {
		return ErrUnreviewed
	}
	return nil
}

// IsUnderReview reports whether the cluster was restored, and no administrator has approved its access yet.
func (p Policy) IsUnderReview() bool { return p.Revocations.GetValue(reviewKey) != "" }

// Revocation describes one row for operators.
type Revocation struct {
	// KeyFingerprint is empty if the row denies a name.
	KeyFingerprint string
	Description    string
}

// ListRevocations returns the revoked keys and names.
func (p Policy) ListRevocations() (revocations []Revocation) {
	for key, description := range p.Revocations.ListFrom("") {
		switch {
		case strings.HasPrefix(key, namePrefix):
			revocations = append(revocations, Revocation{Description: description})
		case key != reviewKey:
			revocations = append(revocations, Revocation{KeyFingerprint: key, Description: description})
		}
	}
	return revocations
}

// DescribeRevocationRow returns the text of a change of clusterstate.Revocations, for the audit trail.
func DescribeRevocationRow(row clusterstate.Change) string {
	if row.Key == reviewKey {
		return "end of the review after a restore"
	}
	return row.Value
}
