package monitoring

import (
	"time"

	"github.com/prometheus/client_golang/prometheus"

	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

type regionCounts struct{ memberCount, expiredCount, blockingCount uint64 }

// addFleet is for voters, since only they receive every member's reports.
func (m metricSink) addFleet(fleet *peerpb.ListMembersResponse, waitTimeout time.Duration) {
	silentCount, longestSilence := 0, time.Duration(0)
	regions := map[string]regionCounts{}
	for _, member := range fleet.Members {
		silence, counts := time.Duration(member.SilenceNanos), regions[member.Entry.Region]
		longestSilence = max(longestSilence, silence)
		if silence > roster.SilenceTimeout {
			silentCount++
		}
		if silence > waitTimeout {
			counts.blockingCount++
		}
		counts.memberCount++
		regions[member.Entry.Region] = counts
	}
	for _, member := range fleet.Expired {
		counts := regions[member.Entry.Region]
		counts.expiredCount += member.Entry.GetMemberCount()
		counts.blockingCount += member.Entry.GetMemberCount()
		regions[member.Entry.Region] = counts
	}
	m.addGauge("fleet_members", "Voters and replicas in the roster.", float64(len(fleet.Members)))
	m.addGauge("fleet_silent_members", "Members that have confirmed nothing for 3 s, and may be serving old data.", float64(silentCount))
	m.addGauge("fleet_longest_silence_seconds", "Longest time for which a member has confirmed nothing.", longestSilence.Seconds())
	m.addGauge("fleet_max_staleness_seconds", "The cluster setting max-staleness; 0 is no bound.", time.Duration(fleet.MaxStalenessNanos).Seconds())
	for region, counts := range regions {
		m.addRegionGauge("fleet_region_members", "Members of the roster in a region.", region, counts.memberCount)
		m.addRegionGauge("fleet_region_expired_members", "Nodes that have expired, and have neither returned nor been removed.", region, counts.expiredCount)
		m.addRegionGauge("fleet_region_blocking_members", "Nodes that make confirmations fail until they return or are removed.", region, counts.blockingCount)
	}
}

func (m metricSink) addAgents(agents *peerpb.FleetAgents) {
	description := prometheus.NewDesc("tidemark_fleet_agents", "Registered agents in each state. Any but live can make confirmations of their keys fail.", []string{"state"}, nil)
	for state, count := range agents.StateCounts {
		m <- prometheus.MustNewConstMetric(description, prometheus.GaugeValue, float64(count), state)
	}
	m.addGauge("fleet_agent_pending_index", "Index of the oldest batch that a lagging or rejecting agent has not activated; 0 if there is none.", float64(agents.OldestPendingIndex))
}

// addRegionGauge requires a region that is valid UTF-8, as every string of a protocol buffer should be. It omits any other.
func (m metricSink) addRegionGauge(name, help, region string, value uint64) {
	description := prometheus.NewDesc("tidemark_"+name, help, []string{"member_region"}, nil)
	if metric, err := prometheus.NewConstMetric(description, prometheus.GaugeValue, float64(value), region); err == nil {
		m <- metric
	}
}
