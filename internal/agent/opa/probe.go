package opa

import (
	"cmp"
	"fmt"
	"maps"
	"math/rand/v2"
	"time"
)

const probeFormat = `"probe-%x"`

// prober finds out which bundles the OPAs without an ETag have. An OPA that has loaded a persisted bundle sends no ETag, and reports the revision only after
// a response. So its poll gets status 304 with a probe ID as the ETag, which its next poll repeats. A report names no probe, so a round of probes is answered once it has as many OPAs' reports.
type prober struct {
	roundStartTime time.Time
	probeIDs       map[uint64]bool
	labels         map[string]bool
	isAnswered     map[uint64]bool
}

// addProbe returns the ID for status 304 to a poll with previousID, which may be 0.
func (p *prober) addProbe(previousID uint64, now time.Time) uint64 {
	if len(p.probeIDs) == 0 || now.Sub(p.roundStartTime) >= unsettledPollTimeout {
		p.roundStartTime, p.probeIDs, p.labels = now, map[uint64]bool{}, map[string]bool{}
	}
	id := cmp.Or(previousID, rand.Uint64()|1)
	p.probeIDs[id] = true
	return id
}

// receiveAnswer takes the report of the OPA with label, which has received status 304 at responseTime.
func (p *prober) receiveAnswer(label string, responseTime time.Time) {
	if len(p.probeIDs) == 0 || responseTime.Before(p.roundStartTime) {
		return
	}
	if p.labels[label] = true; len(p.labels) < len(p.probeIDs) {
		return
	}
	if p.isAnswered == nil || len(p.isAnswered) > maxConsumerCount {
		p.isAnswered = map[uint64]bool{}
	}
	maps.Copy(p.isAnswered, p.probeIDs)
	p.probeIDs = nil
}

// parseProbeID returns 0 unless the header If-None-Match starts with the ETag of a probe.
func parseProbeID(header string) (id uint64) {
	_, _ = fmt.Sscanf(header, probeFormat, &id)
	return id
}
