package lineage

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/model/batch"
)

func TestRestoreKeepsTheLineageAndADrillStartsOne(t *testing.T) {
	first, second, third := batch.ClusterID{1}, batch.ClusterID{2}, batch.ClusterID{3}
	require.Equal(t, first.String(), GetID(first.String(), nil))
	require.False(t, IsDrill(nil))

	restored := ApplyRestore(first.String(), nil, false)
	restoredAgain := ApplyRestore(second.String(), restored, false)
	require.Equal(t, first.String(), GetID(third.String(), restoredAgain))
	require.Equal(t, second, GetSourceID(restoredAgain))
	require.False(t, IsDrill(restoredAgain))

	drill := ApplyRestore(second.String(), restored, true)
	require.Equal(t, third.String(), GetID(third.String(), drill))
	require.True(t, IsDrill(drill))
}

var (
	staleReplica = &Node{ClusterID: "old", LineageID: "first"}
	liveReplica  = &Node{ClusterID: "old", LineageID: "first", IsLive: true}
	restored     = &Node{ClusterID: "new", LineageID: "first", IsVoter: true, IsLive: true}
)

func TestOnlyALiveVoterOfTheLineageReplacesACluster(t *testing.T) {
	oldVoter := &Node{ClusterID: "old", LineageID: "first", IsVoter: true}
	unrelated := &Node{ClusterID: "other", LineageID: "other", RejoiningClusterIDs: []string{"third"}, IsVoter: true, IsLive: true}
	allowing := &Node{ClusterID: "newer", LineageID: "first", RejoiningClusterIDs: []string{"old"}, IsVoter: true, IsLive: true}
	initialized := &Node{ClusterID: "other", LineageID: "other", RejoiningClusterIDs: []string{"old"}, IsVoter: true, IsLive: true}
	abandoned, forged := *allowing, *allowing
	abandoned.IsLive, forged.IsVoter = false, false
	for name, testCase := range map[string]struct {
		answers  []*Node
		expected Decision
	}{
		"one restored voter":                    {[]*Node{restored}, Decision{Successor: restored}},
		"most old voters answer":                {[]*Node{oldVoter, oldVoter, restored}, Decision{Successor: restored}},
		"a node of the old cluster is live":     {[]*Node{allowing, liveReplica}, Decision{}},
		"unrelated cluster or drill":            {[]*Node{unrelated, unrelated, unrelated}, Decision{}},
		"abandoned restore":                     {[]*Node{&abandoned, &abandoned}, Decision{}},
		"node that is no voter":                 {[]*Node{&forged}, Decision{}},
		"fleet rejoin beside other clusters":    {[]*Node{unrelated, unrelated, &abandoned, restored, allowing}, Decision{allowing, true}},
		"fleet rejoin on a cluster from init":   {[]*Node{initialized}, Decision{initialized, true}},
		"every voter has moved, or a partition": {nil, Decision{}},
	} {
		t.Run(name, func(t *testing.T) {
			for range 2 {
				require.Equal(t, testCase.expected, new(Detector).ObserveAnswers(0, staleReplica, testCase.answers))
				require.Zero(t, new(Detector).ObserveAnswers(0, liveReplica, testCase.answers))
				slices.Reverse(testCase.answers)
			}
		})
	}
}

func TestRefusalOutlastsAFailoverAndIsNotLatched(t *testing.T) {
	var detector Detector
	require.Same(t, restored, detector.ObserveAnswers(0, staleReplica, []*Node{restored}).Successor)
	require.Same(t, restored, detector.ObserveAnswers(SuccessorTimeout-1, staleReplica, nil).Successor)
	require.Zero(t, detector.ObserveAnswers(SuccessorTimeout, staleReplica, nil))

	require.Same(t, restored, detector.ObserveAnswers(time.Hour, staleReplica, []*Node{restored}).Successor)
	require.Zero(t, detector.ObserveAnswers(time.Hour, liveReplica, nil))
	require.Zero(t, detector.ObserveAnswers(time.Hour, staleReplica, nil))
}
