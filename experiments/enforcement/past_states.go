package main

import (
	"context"
	"encoding/json"
	"fmt"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"syscall"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

type backupFile struct {
	path   string
	Cursor uint64
}

var latestBackup atomic.Pointer[backupFile]

// follower is the continuous backup, or nil until the cluster runs this release. followerCursor is a cursor after its first snapshot.
var (
	follower       *Program
	followerCursor uint64
)

func startFollower() {
	if follower != nil {
		return
	}
	follower = defineProgram("follower", func() []string {
		return slices.Concat([]string{settings.binary, "backup", getPath("continuous"), "--follow", "--snapshot-interval", "25s",
			"--endpoint", joinAddresses(slices.Concat(replicas, getVoters()))}, getTLSFlags("administrator-ops"))
	})
	mustSucceed(os.Mkdir(getPath("continuous"), 0o755))
	follower.startProcess()
	consumers = append(consumers, follower)
	time.Sleep(5 * time.Second)
	followerCursor = latestCursor.Load()
}

func takeBackup(node *Node) {
	backup := &backupFile{path: getPath("backup-" + formatInteger(int(getTime())))}
	output, err := exec.Command(settings.binary, slices.Concat([]string{"backup", backup.path, "-o", "json", "--endpoint", node.address}, getTLSFlags("administrator-ops"))...).Output()
	if logEvent("backup on %s: %v: %s", node.name, err, output); err == nil {
		mustSucceed(json.Unmarshal(output, backup))
		latestBackup.Store(backup)
	}
}

// recordRestoredStates restores the latest file, and two cursors of the continuous backup.
func recordRestoredStates() {
	lastCursor := latestCursor.Load()
	time.Sleep(3 * time.Second) // The follower stores each second's changes.
	follower.stopProcess(syscall.SIGTERM)
	if backup := latestBackup.Load(); backup != nil {
		recordRestoredState("restored file", backup.Cursor, backup.path)
	}
	for _, cursor := range []uint64{lastCursor, followerCursor + rand.Uint64N(lastCursor-followerCursor)} {
		if recordRestoredState("restored continuous backup", cursor, getPath("continuous"), "--to-cursor", strconv.FormatUint(cursor, 10)) {
			recordHistory(getVoters()[0], "administrator-ops", cursor)
		}
	}
}

// recordRestoredState restores a backup on three voters, which must show the state at cursor.
func recordRestoredState(kind string, cursor uint64, arguments ...string) bool {
	voters := getVoters()
	stopAllProcesses()
	slices.SortStableFunc(voters, func(a, b *Node) int { return slices.Index(regionNames, a.region) - slices.Index(regionNames, b.region) })
	voters = slices.CompactFunc(voters, func(a, b *Node) bool { return a.region == b.region })
	voterList.Store(&voters)
	for _, node := range nodes {
		node.isActive.Store(slices.Contains(voters, node))
	}
	updateFaults(func() {
		for _, node := range voters {
			node.clockSkew = 0
		}
	})
	var restores []*exec.Cmd
	for _, node := range voters {
		_ = os.Rename(getPath(node.name), getPath(node.name+".before-restore"))
		os.RemoveAll(getPath(node.name)) // Only the first rename succeeds.
		node.resumePath.Store(nil)
		node.writeConfig(getPath(node.name+".toml"), voters)
		restores = append(restores, exec.Command(settings.binary, slices.Concat([]string{"restore"}, arguments, []string{"--reviewer", getPath("tls/administrator-ops.pem"), "--config", getPath(node.name + ".toml")})...))
		restores[len(restores)-1].Stderr = new(strings.Builder)
		mustSucceed(restores[len(restores)-1].Start())
	}
	var problem string
	for _, restore := range restores {
		if err := restore.Wait(); err != nil {
			problem = fmt.Sprint(err, ": ", restore.Stderr)
		}
	}
	if logEvent("restore %v: %s", arguments, problem); strings.Contains(problem, "is in a gap") && settings.retainedChanges > 0 {
		incrementCount("restores into a gap")
		return false
	} else if problem != "" {
		reportFailure("restore %v: %s", arguments, problem)
		return false
	}
	for _, node := range voters {
		node.startProcess()
	}
	stub := api.NewTidemarkClient(mustGet(grpc.NewClient(voters[0].address, grpc.WithTransportCredentials(credentials.NewTLS(loadTLS("administrator-ops"))), grpc.WithNoProxy())))
	if !repeatCommand("10s", "list", "none/", "--linearizable") {
		return false
	}
	for _, prefix := range []string{"p/", largePrefix} {
		if err := observeOnce("restored cluster", kind, allPrefixes, func(observation *Observation) error {
			err := listRecords(stub, prefix, observation, 20*time.Second)
			for attempt := 0; err != nil && attempt < 20; attempt++ {
				time.Sleep(time.Second)
				err = listRecords(stub, prefix, observation, 20*time.Second)
			}
			observation.Cursor, observation.AtCursor = cursor, cursor
			return err
		}); err != nil {
			reportFailure("the list after the restore: %v", err)
		}
	}
	return true
}

// runRevertPlanner records the state that each plan of a revert would produce, which the voters compute from their archives.
func runRevertPlanner(ctx context.Context) {
	random := rand.New(rand.NewPCG(settings.seed, 1<<22))
	for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
		home := drawItem(random, getActiveNodes())
		connection := connectClient(home, "client-app")
		_ = observeOnce("revert on "+home.name, "revert plan", []string{largePrefix}, func(observation *Observation) error {
			callContext, cancel := context.WithTimeout(ctx, 10*time.Second)
			defer cancel()
			observation.Cursor = uint64(max(1, int(latestCursor.Load())-random.IntN(1000)))
			observation.AtCursor = observation.Cursor
			plan, err := connection.PlanRevert(callContext, largePrefix, observation.Cursor)
			if err != nil {
				return err
			}
			for page, err := range connection.List(callContext, largePrefix, client.WithExactCursor(plan.Unchanged.Cursor)) {
				if err != nil {
					return err
				}
				for _, item := range page.Records {
					observation.Entries[item.Key] = Entry{Hash: hashValue(item.Value)}
				}
			}
			for _, operation := range plan.Operations {
				if delete(observation.Entries, operation.Key); len(operation.Value) > 0 {
					observation.Entries[operation.Key] = Entry{Hash: hashValue(operation.Value)}
				}
			}
			return nil
		})
		connection.Close()
	}
}
