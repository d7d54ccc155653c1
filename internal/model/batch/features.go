package batch

// Features holds the differences between a cluster of format version 3, which may still have
// nodes of the previous release, and one of version 4. Only codecs compare format versions.
type Features struct {
	// HasHashedReports: every voter names the hash of each position that it reports (I16).
	HasHashedReports bool
	// HasWriteNonces: a forwarded write can carry a nonce. A writer of the previous release refuses that field.
	HasWriteNonces bool
	// HasEncodedValues: a forwarded write can carry its values compressed or as deltas (I20).
	HasEncodedValues bool
	// HasJointMembership: slots have stable IDs, and the voters change by joint consensus.
	HasJointMembership bool
	// HasVersionedRows: each row of the cluster state has a version, on which a command can be conditional.
	HasVersionedRows bool
	// HasPrefixLocks: a transaction can lock a prefix against other writes.
	HasPrefixLocks bool
	// HasRefusalSecret: the fingerprint of a refused write is stored under a secret of the voters.
	HasRefusalSecret bool
	// HasStreamedBackups: every node has the method Backup, and refuses a backup by the previous release.
	HasStreamedBackups bool
	// HasChangeTimeBound: Cluster.MaxChangeTime is recorded.
	HasChangeTimeBound bool
	// HasHistorySpanNames: new history files are named by their spans. The previous release would never remove those.
	HasHistorySpanNames bool
	// HasProgressReports: a forwarded request can report a region's progress. The previous release would take it for another client's write.
	HasProgressReports bool
	// HasGrantRows: grants change one at a time, and can be templates.
	HasGrantRows bool
	// HasMirrorLeases: every node's confirmations wait for the mirrors of the lessors, so a node may grant leases.
	HasMirrorLeases bool
	// HasAgents: the table of agents exists, and every node's confirmations wait for them (I19).
	HasAgents bool
	// HasSchemas: every node validates the values that it forwards against the schemas of their prefixes.
	HasSchemas bool
	// HasMemberFormatVersions: every release that reads the journal states its latest format version when it registers.
	HasMemberFormatVersions bool
}

// GetFeatures returns what every node of the cluster understands.
func (c Cluster) GetFeatures() Features {
	isVersion4 := c.FormatVersion >= FormatVersion4
	return Features{
		HasHashedReports:    isVersion4,
		HasWriteNonces:      isVersion4,
		HasEncodedValues:    isVersion4,
		HasJointMembership:  isVersion4,
		HasPrefixLocks:      isVersion4,
		HasRefusalSecret:    isVersion4,
		HasVersionedRows:    isVersion4,
		HasStreamedBackups:  isVersion4,
		HasHistorySpanNames: isVersion4,
		HasChangeTimeBound:  isVersion4,
		HasProgressReports:  isVersion4,
		HasGrantRows:        isVersion4,
		HasMirrorLeases:     isVersion4,
		HasAgents:           isVersion4,
		HasSchemas:          isVersion4,

		HasMemberFormatVersions: c.FormatVersion >= FormatVersion5,
	}
}
