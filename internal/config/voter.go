package config

import (
	"errors"
	"fmt"
	"net"
	"path/filepath"
	"slices"
)

// The bounds of a cluster's number of voters.
const (
	MinVoterCount = 3
	MaxVoterCount = 6
)

// Voter is a voter's configuration file. Everything outside Common is the same on all voters.
type Voter struct {
	// Cluster is a name that keeps the voters and disks of different clusters apart.
	Cluster string `toml:"cluster"`
	Common
	// PreferredWriterRegion, if set, is the region that the writer moves back to.
	PreferredWriterRegion string `toml:"preferred_writer_region,omitempty"`
	// DisableCompression makes this voter, while it is the writer, store new values as they
	// are. That saves a read about 0.3 µs for each KiB. It is off because JSON then
	// takes 1.6 times the disk and network; see journal/value-compression.md.
	DisableCompression bool    `toml:"disable_compression,omitempty"`
	History            History `toml:"history,omitempty"`
	Voters             []Slot  `toml:"voters"`
	// Path is the file from which a running voter reloads Voters and PreferredWriterRegion, or empty.
	Path string `toml:"-"`
}

// History bounds a voter's archive of saved changes. Zero selects the archive's default.
type History struct {
	Duration Duration `toml:"duration,omitempty"`
	Bytes    int64    `toml:"bytes,omitempty"`
	// MinFreeBytes is the space that the archive leaves free on its file system.
	MinFreeBytes int64 `toml:"min_free_bytes,omitempty"`
	// Disabled removes the archive, and keeps none. That saves one write of each value to the disk, and lets a
	// deleted value leave it with the store's retention. Set it where that outweighs history and revert; see journal/history.md.
	Disabled bool `toml:"disabled,omitempty"`
}

// Slot is one of a cluster's fixed voter slots.
type Slot struct {
	Name   string `toml:"name"`
	Region string `toml:"region"`
	// Address is where other nodes reach the voter.
	Address string `toml:"address"`
}

// LoadVoter reads a configuration file and fills in defaults; the caller calls
// Validate. Relative paths in the file are relative to its directory.
func LoadVoter(path string) (*Voter, error) {
	var voter Voter
	if err := DecodeFile(path, &voter); err != nil {
		return nil, err
	}
	for _, setting := range []*string{&voter.DataDirectory, &voter.PermissionsFile, &voter.TLS.CAFile, &voter.TLS.CertificateFile, &voter.TLS.KeyFile, &voter.TLS.ClientCAFile} {
		if *setting != "" && !filepath.IsAbs(*setting) {
			*setting = filepath.Join(filepath.Dir(path), *setting)
		}
	}
	if index := voter.GetSlotIndex(); voter.Listen == "" && index >= 0 {
		voter.Listen = voter.Voters[index].Address
	}
	return &voter, nil
}

// GetSlotIndex returns the index of this voter in Voters, or -1.
func (v *Voter) GetSlotIndex() int {
	return slices.IndexFunc(v.Voters, func(slot Slot) bool { return slot.Name == v.Name })
}

// Validate returns an error that names the first invalid setting.
func (v *Voter) Validate() error {
	if v.Cluster == "" {
		return errors.New("cluster is not set")
	}
	if err := v.ValidateVoters(); err != nil {
		return err
	}
	if v.GetSlotIndex() < 0 {
		return fmt.Errorf("name %q is not one of the voters", v.Name)
	}
	if v.History.Duration.Duration < 0 || v.History.Bytes < 0 || v.History.MinFreeBytes < 0 {
		return fmt.Errorf("history of %v and %d bytes, with %d bytes free, is negative", v.History.Duration, v.History.Bytes, v.History.MinFreeBytes)
	}
	return v.Common.Validate()
}

// ValidateVoters is Validate for Voters and PreferredWriterRegion.
func (v *Voter) ValidateVoters() error {
	if err := ValidateSlots(v.Voters); err != nil {
		return err
	}
	isPreferred := func(slot Slot) bool { return slot.Region == v.PreferredWriterRegion }
	if v.PreferredWriterRegion != "" && !slices.ContainsFunc(v.Voters, isPreferred) {
		return fmt.Errorf("preferred_writer_region %q has no voter", v.PreferredWriterRegion)
	}
	return nil
}

// ValidateSlots returns an error unless slots are distinct and survive the loss of any region (I1).
func ValidateSlots(slots []Slot) error {
	regions := make([]string, len(slots))
	for i, slot := range slots {
		if slot.Name == "" || slot.Region == "" {
			return fmt.Errorf("voter %d needs a name and a region", i+1)
		}
		if _, _, err := net.SplitHostPort(slot.Address); err != nil {
			return fmt.Errorf("voter %q: %w", slot.Name, err)
		}
		for _, earlier := range slots[:i] {
			if earlier.Name == slot.Name || earlier.Address == slot.Address {
				return fmt.Errorf("voters %q at %s and %q at %s share a name or an address", earlier.Name, earlier.Address, slot.Name, slot.Address)
			}
		}
		regions[i] = slot.Region
	}
	return ValidatePlacement(regions)
}

// ValidatePlacement takes each voter's region. If no region holds half of the
// voters, every majority spans two regions, and one survives any region's loss.
func ValidatePlacement(regions []string) error {
	if len(regions) < MinVoterCount || len(regions) > MaxVoterCount {
		return fmt.Errorf("a cluster has %d to %d voters, not %d", MinVoterCount, MaxVoterCount, len(regions))
	}
	voterCounts := map[string]int{}
	for _, region := range regions {
		if voterCounts[region]++; 2*voterCounts[region] >= len(regions) {
			return fmt.Errorf("region %q holds at least half of the %d voters, so the cluster would not survive its loss: use more regions, with at most %d in each",
				region, len(regions), (len(regions)-1)/2)
		}
	}
	return nil
}

// HasRollbackTolerance reports whether any two majorities of voterCount voters
// share two voters, so that one of those can be reverted without a loss (I16).
func HasRollbackTolerance(voterCount int) bool { return voterCount%2 == 0 }
