package test

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net/http"
	"regexp"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/platform/clock"
)

// The status comes from a replica in a region without voters, which has measured none of the faults itself.
func TestStatusNamesASlowDiskASlowPathAndAStarvedCPU(t *testing.T) {
	const replica, slowVoter, lossyVoter, starvedVoter = "sa-east-replica-1", "us-west-voter-1", "eu-west-voter-1", "us-west-voter-2"
	s := startScenario(t)
	s.injectAction(devcluster.ActionSlowDisk, slowVoter)
	s.injectFault(devcluster.Fault{Action: devcluster.ActionDropPackets, Targets: []string{lossyVoter}, LossPercent: 10})
	stopThrottling := throttleProcess(t, s.getNode(starvedVoter).PID)
	defer stopThrottling()

	for _, description := range []string{"slow disk: " + slowVoter, `slow path: between \S+ and ` + lossyVoter, "starved CPU: " + starvedVoter} {
		pattern := regexp.MustCompile(`(?m)^bottleneck +` + description)
		for status, deadline := "", time.Now().Add(progressTimeout); !pattern.MatchString(status); time.Sleep(100 * time.Millisecond) {
			require.True(t, time.Now().Before(deadline), "no line matches %s in:\n%s", pattern, status)
			status, _ = runCommand(t, exitSuccess, "status", "--endpoint", s.getNode(replica).Address)
		}
	}
	waitForSuccess(t, func() error {
		response, err := http.Get("http://" + s.getNode(replica).HTTPAddress + "/v1/status")
		if err != nil {
			return err
		}
		defer response.Body.Close()
		status, err := io.ReadAll(response.Body)
		if !regexp.MustCompile(`"kind":"disk","node":"` + slowVoter + `".*"mean_ms":[\d.]+,"name":"quorum"`).Match(status) {
			return errors.Join(err, fmt.Errorf("the status over HTTP is %s", status))
		}
		return nil
	})
}

func TestLogsNameTheSlowDisksOfAMajority(t *testing.T) {
	const replica = "sa-east-replica-1"
	s := startScenario(t)
	s.injectFault(devcluster.Fault{Action: devcluster.ActionSlowDisk, Targets: s.listVoters(), DiskDelay: 200 * time.Millisecond})
	for name, texts := range map[string][]string{
		replica:           {`msg="slow writes"`, "stage=quorum", "slow disk: us-west-voter-1"},
		"us-west-voter-1": {"batches are saved late, because of the slow disks of"},
	} {
		for _, text := range texts {
			require.Eventually(t, func() bool { return s.countInLog(name, text) > 0 }, progressTimeout, 100*time.Millisecond, "%s logs %s", name, text)
		}
	}
}

// throttleProcess stops a process for most of the time, as a CPU quota does, until the result is called.
func throttleProcess(t *testing.T, processID int) (stopThrottling func()) {
	ctx, cancel := context.WithCancel(t.Context())
	stopped := make(chan struct{})
	go func() {
		defer close(stopped)
		for clock.Sleep(ctx, 30*time.Millisecond) {
			assert.NoError(t, syscall.Kill(processID, syscall.SIGSTOP))
			clock.Sleep(ctx, 150*time.Millisecond)
			assert.NoError(t, syscall.Kill(processID, syscall.SIGCONT))
		}
	}()
	return func() {
		cancel()
		<-stopped
	}
}
