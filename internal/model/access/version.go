package access

import (
	"crypto/rand"
	"crypto/sha256"
	"encoding/hex"
	"errors"
	"fmt"

	"github.com/dosmark/tidemark/internal/model/clusterstate"
)

const (
	// versionKey names a row of clusterstate.Permissions that each replacement sets to a random value. A condition on it
	// fails even if the grants have been changed back, so that a delayed attempt of a command undoes no later change.
	versionKey  = "version"
	versionSize = 8
)

// PartialVersion is the version of a listing that has only the prefixes of one manager. As a base version it matches no complete set of grants.
const PartialVersion = "partial"

// GetVersion returns a hash of the value of GetRow.
func (g *Grants) GetVersion() string { return computeVersion(g.GetRow().Value) }

func computeVersion(encodedGrants string) string {
	hash := sha256.Sum256([]byte(encodedGrants))
	return hex.EncodeToString(hash[:versionSize])
}

// GetGrantsVersion returns the hash of the grants in state.
func GetGrantsVersion(state *clusterstate.State) string {
	return computeVersion(state.GetRows(clusterstate.Permissions).GetValue(grantsKey))
}

// GetGrantsNonce returns the random value that the latest replacement of the grants has set in state.
func GetGrantsNonce(state *clusterstate.State) string {
	return state.GetRows(clusterstate.Permissions).GetValue(versionKey)
}

// ListReplacementRows returns the changes that replace the grants in force with g, in format version 3.
func (g *Grants) ListReplacementRows() []clusterstate.Change {
	return []clusterstate.Change{g.GetRow(), {Table: clusterstate.Permissions, Key: versionKey, Value: rand.Text()}}
}

// NewReplacementCondition returns the row of state that must be unchanged when g replaces the grants of
// baseVersion. It fails if state has other grants than those, unless it already has g, as after a retry.
// A nil baseVersion matches any grants.
func (g *Grants) NewReplacementCondition(state *clusterstate.State, baseVersion *string) (clusterstate.Change, error) {
	version := GetGrantsVersion(state)
	if err := CheckBaseVersion(baseVersion, version); err != nil && version != g.GetVersion() {
		return clusterstate.Change{}, err
	}
	return state.GetRow(clusterstate.Permissions, versionKey), nil
}

// CheckBaseVersion returns an error if baseVersion is set and is not version.
func CheckBaseVersion(baseVersion *string, version string) error {
	if baseVersion != nil && version != *baseVersion {
		if *baseVersion == PartialVersion {
			return errors.New("a manager printed this file, so it lacks the grants outside that manager's prefixes, and apply would remove them: " +
				"use tidemark admin permissions grant and withdraw, or edit an administrator's output of show")
		}
		return fmt.Errorf("the file is an edit of version %.64q of the grants, but they have since changed to version %q: "+
			"repeat the edit on the output of tidemark admin permissions show, or delete base_version to discard that change", *baseVersion, version)
	}
	return nil
}
