// Package topology describes the regions of a simulated deployment: where the
// voters are, the delay between regions, and the latency floor that follows.
package topology

import (
	"bytes"
	"cmp"
	_ "embed"
	"encoding/json"
	"errors"
	"fmt"
	"os"
	"regexp"
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/config"
)

// maxRoundTripMS bounds a configured round trip; no link on Earth comes close.
const maxRoundTripMS = 10_000

//go:embed six-regions.json
var sixRegionsJSON []byte

// Region names become part of node names and file names.
var regionNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,39}$`)

// Topology is the content of a topology file.
type Topology struct {
	Regions []string `json:"regions"`
	// Voters holds the region of each voter slot.
	Voters                []string `json:"voters"`
	PreferredWriterRegion string   `json:"preferred_writer_region"`
	// RoundTripMS holds each pair of distinct regions, in either order. A pointer tells null from 0.
	RoundTripMS map[string]map[string]*float64 `json:"round_trip_ms"`

	// RemoveVoter and RemovePath set these.
	removedVoterCount int
	removedPath       [2]string
}

// GetDefault returns the built-in topology: six regions that are 80 to 200 ms
// apart, with six voters placed 2+2+2.
func GetDefault() Topology {
	topology, err := parseTopology(sixRegionsJSON)
	if err != nil {
		panic(err)
	}
	return topology
}

// KeepFirstVoters returns the topology with only its first count voters.
func (t Topology) KeepFirstVoters(count int) Topology {
	t.Voters = t.Voters[:count:count]
	return t
}

// Load reads and validates a topology file. An empty path selects GetDefault.
func Load(path string) (Topology, error) {
	if path == "" {
		return GetDefault(), nil
	}
	content, err := os.ReadFile(path)
	if err != nil {
		return Topology{}, fmt.Errorf("read topology: %w", err)
	}
	topology, err := parseTopology(content)
	if err != nil {
		return Topology{}, fmt.Errorf("topology %s: %w", path, err)
	}
	return topology, nil
}

// parseTopology decodes and validates the content of a topology file.
func parseTopology(content []byte) (Topology, error) {
	decoder := json.NewDecoder(bytes.NewReader(bytes.TrimPrefix(content, []byte("\ufeff"))))
	decoder.DisallowUnknownFields()
	var topology Topology
	if err := decoder.Decode(&topology); err != nil {
		return Topology{}, fmt.Errorf("invalid JSON: %w", err)
	}
	if decoder.More() {
		return Topology{}, fmt.Errorf("invalid JSON: unexpected content at offset %d", decoder.InputOffset())
	}
	return topology, topology.Validate()
}

// Validate returns an error if the topology is incomplete, or if its voters
// would not survive the loss of a region.
func (t Topology) Validate() error {
	for index, region := range t.Regions {
		if !regionNamePattern.MatchString(region) {
			return fmt.Errorf("region %q does not match %s", region, regionNamePattern)
		}
		if slices.Contains(t.Regions[:index], region) {
			return fmt.Errorf("region %q is listed twice", region)
		}
	}
	return errors.Join(t.validateVoters(), t.validateRoundTrips())
}

func (t Topology) validateVoters() error {
	for _, region := range t.Voters {
		if err := t.CheckRegion(region); err != nil {
			return fmt.Errorf("voters: %w", err)
		}
	}
	if !slices.Contains(t.Voters, t.PreferredWriterRegion) {
		return fmt.Errorf("preferred_writer_region %q has no voter", t.PreferredWriterRegion)
	}
	return config.ValidatePlacement(t.Voters)
}

func (t Topology) validateRoundTrips() error {
	for source, targets := range t.RoundTripMS {
		for target, roundTripMS := range targets {
			if err := errors.Join(t.CheckRegion(source), t.CheckRegion(target)); err != nil {
				return fmt.Errorf("round_trip_ms: %w", err)
			}
			reverseMS := t.RoundTripMS[target][source]
			switch {
			case source == target:
				return fmt.Errorf("round_trip_ms pairs %s with itself", source)
			case roundTripMS == nil:
				return fmt.Errorf("round_trip_ms from %s to %s is null, expected a number", source, target)
			case *roundTripMS < 0 || *roundTripMS > maxRoundTripMS:
				return fmt.Errorf("round_trip_ms from %s to %s is %g, expected 0 to %d", source, target, *roundTripMS, maxRoundTripMS)
			case reverseMS != nil && *reverseMS != *roundTripMS:
				return fmt.Errorf("round_trip_ms between %s and %s is both %g and %g", source, target, *roundTripMS, *reverseMS)
			}
		}
	}
	for index, source := range t.Regions {
		for _, target := range t.Regions[:index] {
			if t.findRoundTripMS(source, target) == nil {
				return fmt.Errorf("round_trip_ms has no entry for %s and %s", target, source)
			}
		}
	}
	return nil
}

// CheckRegion returns an error that lists the regions if region is not one.
func (t Topology) CheckRegion(region string) error {
	if !slices.Contains(t.Regions, region) {
		return fmt.Errorf("unknown region %q, expected one of %v", region, t.Regions)
	}
	return nil
}

// GetDelay returns the one-way delay between two regions; 0 within a region.
func (t Topology) GetDelay(source, target string) time.Duration {
	if source != target && (t.removedPath == [2]string{source, target} || t.removedPath == [2]string{target, source}) {
		return t.getDetourDelay(source, target)
	}
	roundTripMS := t.findRoundTripMS(source, target)
	if roundTripMS == nil {
		return 0
	}
	return time.Duration(*roundTripMS * float64(time.Millisecond) / 2)
}

func (t Topology) findRoundTripMS(source, target string) *float64 {
	return cmp.Or(t.RoundTripMS[source][target], t.RoundTripMS[target][source])
}
