package roster

import (
	"fmt"
	"slices"
	"strings"
)

// These bound the names in a Result, and so the cost of a wait, however many members have not confirmed (I12).
const (
	maxNameCount = 100
	// maxExpiredNameCount is lower because a fleet that autoscales has expired members in every result.
	maxExpiredNameCount = 20
)

// Result says what each member is known to have reached.
type Result struct {
	ConfirmedCount int
	// Fenced and Unconfirmed are sorted, and have up to maxNameCount names each. Regions counts them all.
	Fenced, Unconfirmed []string
	// ExpiredCount nodes may still answer from before the target. They mark those reads
	// stale, and refuse the keys that have a bound. Expired names the latest of them.
	ExpiredCount int
	Expired      []string
	// Regions is sorted, and omits the regions whose members have all confirmed.
	Regions []RegionResult
	// AgentCount agents hold one of the keys. Those that have not confirmed also count in the fields above, and Agents has up to maxNameCount of them.
	AgentCount, ConfirmedAgentCount int
	Agents                          []AgentResult
	// Err is nil if no selected node can answer a read from before the target any more, apart from those that Target.AcceptsExpired allows.
	Err error
}

// RegionResult counts the members of one region that have not confirmed.
type RegionResult struct {
	Region                                      string
	FencedCount, ExpiredCount, UnconfirmedCount int
}

func (r *Result) addMember(entry Entry, status memberStatus) {
	count := int(entry.GetMemberCount())
	switch status {
	case statusConfirmed:
		r.ConfirmedCount++
	case statusFenced:
		r.Fenced = appendName(r.Fenced, entry.Name, maxNameCount)
		r.getOrAddRegion(entry.Region).FencedCount++
	case statusUnconfirmed:
		r.Unconfirmed = appendName(r.Unconfirmed, entry.Name, maxNameCount)
		r.getOrAddRegion(entry.Region).UnconfirmedCount += count
	case statusExpired:
		r.Expired = appendName(r.Expired, entry.Name, maxExpiredNameCount)
		r.ExpiredCount += count
		r.getOrAddRegion(entry.Region).ExpiredCount += count
	}
}

// addResult adds the members of other, none of which is confirmed or fenced.
func (r *Result) addResult(other *Result) {
	for _, name := range other.Unconfirmed {
		r.Unconfirmed = appendName(r.Unconfirmed, name, maxNameCount)
	}
	for _, name := range other.Expired {
		r.Expired = appendName(r.Expired, name, maxExpiredNameCount)
	}
	r.ExpiredCount += other.ExpiredCount
	for _, added := range other.Regions {
		region := r.getOrAddRegion(added.Region)
		region.ExpiredCount += added.ExpiredCount
		region.UnconfirmedCount += added.UnconfirmedCount
	}
}

func appendName(names []string, name string, maxCount int) []string {
	if len(names) == maxCount {
		return names
	}
	return append(names, name)
}

// getOrAddRegion is fastest for members in the order of their regions.
func (r *Result) getOrAddRegion(region string) *RegionResult {
	index := len(r.Regions) - 1
	if index < 0 || r.Regions[index].Region != region {
		var exists bool
		index, exists = slices.BinarySearchFunc(r.Regions, region, func(other RegionResult, name string) int { return strings.Compare(other.Region, name) })
		if !exists {
			r.Regions = slices.Insert(r.Regions, index, RegionResult{Region: region})
		}
	}
	return &r.Regions[index]
}

func (r *Result) sortNames() {
	slices.Sort(r.Fenced)
	slices.Sort(r.Unconfirmed)
}

func (r *Result) getUnconfirmedCount() (count int) {
	for _, region := range r.Regions {
		count += region.UnconfirmedCount
	}
	return count
}

// JoinNames returns the first few names as one line, with the number of the others.
func JoinNames(names []string) string { return joinFirstNames(names, len(names)) }

// joinFirstNames is JoinNames for the first names of totalCount nodes.
func joinFirstNames(names []string, totalCount int) string {
	const maxCount = 5
	names = names[:min(len(names), maxCount)]
	if totalCount > len(names) {
		return fmt.Sprintf("%s and %d more", strings.Join(names, ", "), totalCount-len(names))
	}
	return strings.Join(names, ", ")
}
