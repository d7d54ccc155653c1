package chart

import (
	"os"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

func readRepositoryFile(t *testing.T, path string) string {
	content, err := os.ReadFile("../../" + path)
	require.NoError(t, err)
	return string(content)
}

func TestGuideIssuesCertificatesForTheServicesThatClientsUse(t *testing.T) {
	guide := readRepositoryFile(t, "docs/kubernetes.md")
	hosts := strings.Split(regexp.MustCompile(`--host (\S+)`).FindStringSubmatch(guide)[1], ",")
	services := regexp.MustCompile("`([a-z-]+):7460`").FindAllStringSubmatch(guide, -1)
	require.NotEmpty(t, services)
	for _, service := range services {
		require.Contains(t, hosts, service[1])
	}
}

func TestSystemdUnitNamesAReplicaAfterItsHost(t *testing.T) {
	require.Contains(t, readRepositoryFile(t, "deploy/systemd/tidemark-replica.service"), "--name ${HOST} ")
}

func TestDefaultReplicaHolds30GB(t *testing.T) {
	var values struct {
		Replica struct {
			Resources struct{ Requests, Limits map[string]string }
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(readRepositoryFile(t, "deploy/helm/tidemark/values.yaml")), &values))
	resources := values.Replica.Resources
	require.NotContains(t, resources.Limits, "memory", "a memory limit includes the page cache")
	storageGiB, err := strconv.Atoi(strings.TrimSuffix(resources.Requests["ephemeral-storage"], "Gi"))
	require.NoError(t, err)
	require.Greater(t, float64(storageGiB<<30), 2.2*30e9+3<<30)
}
