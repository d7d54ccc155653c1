package topology

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestDefaultFloors(t *testing.T) {
	topology := GetDefault()
	expectedMS := map[string][2]time.Duration{
		"us-east": {80, 80}, "us-west": {40, 120}, "eu-west": {40, 120},
		"sa-east": {125, 140}, "ap-northeast": {90, 160}, "ap-south": {100, 175},
	}
	for region, floors := range expectedMS {
		require.Equal(t, floors[0]*time.Millisecond, topology.GetFloor("us-east", region), region)
		require.Equal(t, floors[1]*time.Millisecond, topology.GetFloorViaWriter("us-east", region), region)
	}
	require.Equal(t, (95+40)*time.Millisecond, topology.GetFloor("ap-south", "eu-west"))
}

func TestParseAcceptsByteOrderMarkAndCRLF(t *testing.T) {
	topology, err := parseTopology([]byte("\ufeff" + strings.ReplaceAll(string(sixRegionsJSON), "\n", "\r\n")))
	require.NoError(t, err)
	require.Equal(t, GetDefault(), topology)
}

func TestParseNamesTheCause(t *testing.T) {
	for _, test := range []struct{ original, replacement, expectedError string }{
		{`"regions"`, `"zones"`, `unknown field "zones"`},
		{`"sa-east", `, `"sa-east", "sa-east", `, `"sa-east" is listed twice`},
		{`"sa-east", `, `"../sa", `, `"../sa" does not match`},
		{`"us-west", "us-west", `, `"us-east", "us-west", `, `"us-east" holds at least half`},
		{`"us-east", "us-west", "us-west", "eu-west", `, ``, "not 2"},
		{`"us-west", "us-west", `, `"us-west", "mars", `, `unknown region "mars"`},
		{`_region": "us-east"`, `_region": "sa-east"`, `"sa-east" has no voter`},
		{`{"ap-south": 130}`, `{}`, "no entry for ap-northeast and ap-south"},
		{`{"ap-south": 130}`, `{"ap-south": -1}`, "is -1"},
		{`{"ap-south": 130}`, `{"ap-south": null}`, "is null"},
		{`{"ap-south": 130}`, `{"ap-south": 130, "ap-northeast": 1}`, "with itself"},
		{`{"ap-south": 130}`, `{"ap-south": 130, "sa-east": 1}`, "is both"},
		{"  }\n}", "  }\n} 1", "unexpected content"},
	} {
		_, err := parseTopology([]byte(strings.Replace(string(sixRegionsJSON), test.original, test.replacement, 1)))
		require.ErrorContains(t, err, test.expectedError)
	}
}

func TestFloorsWithoutVotersOrAPath(t *testing.T) {
	full := GetDefault().KeepFirstVoters(5)
	for name, test := range map[string]struct {
		remaining  Topology
		expectedMS []int64
	}{
		"one voter in us-east":  {full.RemoveVoter("us-east"), []int64{80, 40, 110, 125, 90, 140}},
		"one voter in us-west":  {full.RemoveVoter("us-west"), []int64{80, 40, 40, 125, 90, 100}},
		"one of six in us-west": {GetDefault().RemoveVoter("us-west"), []int64{80, 110, 40, 130, 140, 100}},
		"both in us-east":       {full.RemoveVoter("us-east").RemoveVoter("us-east"), []int64{150, 180, 110, 200, 210, 170}},
		"us-east to us-west":    {full.RemovePath("us-west", "us-east"), []int64{80, 110, 40, 130, 140, 100}},
	} {
		for index, region := range full.Regions {
			require.Equal(t, test.expectedMS[index], test.remaining.GetFloor("us-east", region).Milliseconds(), "%s without %s", region, name)
		}
	}
}
