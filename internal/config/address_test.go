package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

// K374.
func TestReplicaRefusesAnAdvertisedAddressThatNoNodeCanDial(t *testing.T) {
	settings := Replica{Common: Common{DataDirectory: "data"}, Region: "east", Join: []string{"seed:7460"}}
	for _, settings.Advertise = range []string{"", "replica.example.com:7460", "[::1]:7460", "[10.0.0.1]:7460"} {
		require.NoError(t, settings.Validate())
	}
	for _, settings.Advertise = range []string{":7460", "[]:7460", "0.0.0.0:7460", "[::]:7460", " host:7460", "host", "host:", "host:0", "host:74600"} {
		require.ErrorContains(t, settings.Validate(), "advertise", settings.Advertise)
	}
}

func TestReplicaRefusesASeedWithWhiteSpace(t *testing.T) {
	settings := Replica{Common: Common{DataDirectory: "data"}, Region: "east", Join: []string{"a:7460", " b:7460"}}
	require.ErrorContains(t, settings.Validate(), `" b:7460" contains white space`)
}
