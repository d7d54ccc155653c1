package roster

import (
	"bytes"
	"encoding/binary"
	"slices"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	// mergeTimeout is how long news waits for the reports of other children.
	mergeTimeout = 20 * time.Millisecond
	// childTimeout drops a child that has missed two heartbeats, so that it delays no report.
	childTimeout = 5 * heartbeatInterval / 2
	// recipientTimeout is how long after its request a recipient gets late reports.
	recipientTimeout = 2 * time.Second
)

// Aggregator merges a node's position and its children's reports into one report.
// In a healthy tree each node sends one report for each batch that requests them.
//
// Every report states facts that stay true, so a lost, repeated or misrouted one
// costs only time. It is not safe for concurrent use.
type Aggregator struct {
	memberID  uint64
	encodedID []byte
	own       batch.Position
	// ownLessor is nil unless the node is a lessor.
	ownLessor *peerpb.LessorPosition
	// ownHost is nil unless the node is the host of an agent.
	ownHost  *peerpb.HostPosition
	children []childReport
	// requestIndex is the latest batch that has requested reports, and answeredIndex the latest that the whole subtree has answered.
	requestIndex, answeredIndex uint64
	// confirmationIndex is requestIndex without the writer's heartbeats, which ask nothing of mirrors.
	confirmationIndex uint64
	recipients        []recipient
	hasNews           bool
	deadline          time.Duration
}

type childReport struct {
	*peerpb.FleetReport
	expiryTime time.Duration
}

type recipient struct {
	location     Location
	requestIndex uint64
	expiryTime   time.Duration
	// sentProgress is the result of sumProgress for the last report that was sent.
	sentProgress uint64
}

// NewAggregator returns the aggregator of a member.
func NewAggregator(memberID uint64) *Aggregator {
	return &Aggregator{memberID: memberID, encodedID: binary.LittleEndian.AppendUint64(nil, memberID)}
}

// ObserveRequest records that the batch at index, which the store has applied, requests reports for location.
func (a *Aggregator) ObserveRequest(location Location, index uint64, now time.Duration) {
	a.recipients = slices.DeleteFunc(a.recipients, func(r recipient) bool { return r.location == location || now >= r.expiryTime })
	a.recipients = append(a.recipients, recipient{location: location, requestIndex: index, expiryTime: now + recipientTimeout})
	a.requestIndex = index
	if location != AllVoters {
		a.confirmationIndex = index
	}
	a.markNews(now)
}

// SetPosition records the position of the node's own store.
func (a *Aggregator) SetPosition(position batch.Position, now time.Duration) {
	if a.own.Index == 0 && position.Index > 0 || a.own.Index < min(position.Index, a.requestIndex) {
		a.markNews(now)
	}
	a.own = position
}

// SetLessorPosition records the position of the node's mirrors, or nil. The caller must not modify it.
func (a *Aggregator) SetLessorPosition(position *peerpb.LessorPosition, now time.Duration) {
	if position != nil {
		position = &peerpb.LessorPosition{MemberId: a.memberID, Index: position.Index, Cursor: position.Cursor, Lagging: position.Lagging}
		if sumLessorProgress(position, a.confirmationIndex) != sumLessorProgress(a.ownLessor, a.confirmationIndex) {
			a.markNews(now)
		}
	}
	a.ownLessor = position
}

// SetHostPosition records the position of the node's agents, or nil. The caller must not modify it.
func (a *Aggregator) SetHostPosition(position *peerpb.HostPosition, now time.Duration) {
	if position != nil && sumHostProgress(position, a.confirmationIndex) != sumHostProgress(a.ownHost, a.confirmationIndex) {
		a.markNews(now)
	}
	a.ownHost = position
}

// ObserveChild replaces a child's report. It drops one that has come around a cycle, as the tree can have while it changes.
func (a *Aggregator) ObserveChild(report *peerpb.FleetReport, now time.Duration) {
	a.RemoveChild(report.SenderId)
	if !slices.ContainsFunc(report.Positions, func(p *peerpb.ConfirmedPosition) bool { return bytes.Contains(p.MemberIds, a.encodedID) }) {
		a.children = append(a.children, childReport{report, now + childTimeout})
		a.markNews(now)
	}
}

// RemoveChild forgets a child that has moved or stopped.
func (a *Aggregator) RemoveChild(memberID uint64) {
	a.children = slices.DeleteFunc(a.children, func(child childReport) bool { return child.SenderId == memberID })
}

func (a *Aggregator) markNews(now time.Duration) {
	if !a.hasNews {
		a.hasNews, a.deadline = true, now+mergeTimeout
	}
}

// GetDeadline returns when TakeReport must be called again, even without further input.
func (a *Aggregator) GetDeadline() (_ time.Duration, hasDeadline bool) { return a.deadline, a.hasNews }

// TakeReport returns the merged report if one is due, or nil.
func (a *Aggregator) TakeReport(now time.Duration) *peerpb.FleetReport {
	a.children = slices.DeleteFunc(a.children, func(child childReport) bool { return now >= child.expiryTime })
	// A child can answer a request before this node has seen it.
	answeredIndex, latestIndex := a.requestIndex, a.requestIndex
	for _, child := range a.children {
		answeredIndex, latestIndex = min(answeredIndex, child.RequestIndex), max(latestIndex, child.RequestIndex)
	}
	if !a.hasNews || answeredIndex <= a.answeredIndex && answeredIndex < latestIndex && now < a.deadline {
		return nil
	}
	a.hasNews, a.answeredIndex = false, answeredIndex
	report := &peerpb.FleetReport{SenderId: a.memberID, RequestIndex: answeredIndex}
	addPosition(report, &peerpb.ConfirmedPosition{Index: a.own.Index, Cursor: a.own.Cursor, MemberIds: a.encodedID})
	if a.ownLessor != nil {
		report.LessorPositions = append(report.LessorPositions, a.ownLessor)
	}
	if a.ownHost != nil {
		report.HostPositions = append(report.HostPositions, a.ownHost)
	}
	for _, child := range a.children {
		report.HostPositions = append(report.HostPositions, child.HostPositions...)
		report.LessorPositions = append(report.LessorPositions, child.LessorPositions...)
		for _, position := range child.Positions {
			addPosition(report, position)
		}
	}
	return report
}

func addPosition(report *peerpb.FleetReport, added *peerpb.ConfirmedPosition) {
	for _, position := range report.Positions {
		if position.Index == added.Index {
			position.MemberIds = append(position.MemberIds, added.MemberIds...)
			return
		}
	}
	report.Positions = append(report.Positions, &peerpb.ConfirmedPosition{Index: added.Index, Cursor: added.Cursor, MemberIds: slices.Clip(added.MemberIds)})
}

// TakeRecipients returns those to whom report is news, for a node at the top of a tree.
func (a *Aggregator) TakeRecipients(report *peerpb.FleetReport, now time.Duration) (locations []Location) {
	for i := range a.recipients {
		r := &a.recipients[i]
		progress := sumProgress(report, r.requestIndex)
		if r.location != AllVoters {
			for _, position := range report.LessorPositions {
				progress += sumLessorProgress(position, r.requestIndex)
			}
			for _, position := range report.HostPositions {
				progress += sumHostProgress(position, r.requestIndex)
			}
		}
		if now < r.expiryTime && progress != r.sentProgress {
			r.sentProgress, locations = progress, append(locations, r.location)
		}
	}
	return locations
}

// sumProgress changes whenever a member advances toward requestIndex, and no longer once all have reached it.
func sumProgress(report *peerpb.FleetReport, requestIndex uint64) (sum uint64) {
	for _, position := range report.Positions {
		sum += uint64(len(position.MemberIds)) * min(position.Index, requestIndex)
	}
	return sum
}

// sumLessorProgress is sumProgress for the mirrors of one lessor. position may be nil.
func sumLessorProgress(position *peerpb.LessorPosition, requestIndex uint64) uint64 {
	sum := min(position.GetIndex(), requestIndex)
	for _, lagging := range position.GetLagging() {
		if lagging.Index < requestIndex {
			sum += xxh3.HashSeed(lagging.Prefix, lagging.Index)
		}
	}
	return sum
}

// sumHostProgress is sumProgress for the agents of one host. position may be nil.
func sumHostProgress(position *peerpb.HostPosition, requestIndex uint64) uint64 {
	return min(position.GetIndex(), requestIndex) + xxh3.HashSeed(position.GetGroups(), position.GetRowVersion())
}
