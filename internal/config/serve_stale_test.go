package config

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestServeStaleIsRefusedWithTheUpgradeStep(t *testing.T) {
	settings := Common{DataDirectory: "data"}
	require.NoError(t, settings.Validate())
	settings.ServeStale = true
	require.ErrorContains(t, settings.Validate(), "start the node on the same data directory without it")
}
