package monitoring

import (
	"time"

	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// addFleet is for voters, since only they receive every member's reports.
func (m metricSink) addFleet(fleet *peerpb.ListMembersResponse) {
	silentCount, longestSilence := 0, time.Duration(0)
	for _, member := range fleet.Members {
		silence := time.Duration(member.SilenceNanos)
		if longestSilence = max(longestSilence, silence); silence > roster.SilenceTimeout {
			silentCount++
		}
	}
	m.addGauge("fleet_members", "Voters and replicas in the roster.", float64(len(fleet.Members)))
	m.addGauge("fleet_silent_members", "Members that have confirmed nothing for 3 s, and may be serving old data.", float64(silentCount))
	m.addGauge("fleet_longest_silence_seconds", "Longest time for which a member has confirmed nothing.", longestSilence.Seconds())
	m.addGauge("fleet_max_staleness_seconds", "The cluster setting max-staleness; 0 is no bound.", time.Duration(fleet.MaxStalenessNanos).Seconds())
}
