package main

import (
	"context"
	"encoding/json"
	"math/rand/v2"
	"os"
	"os/exec"
	"slices"
	"sync/atomic"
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

func takeBackup(node *Node) {
	backup := &backupFile{path: getPath("backup-" + formatInteger(int(getTime())))}
	output, err := exec.Command(settings.binary, slices.Concat([]string{"backup", backup.path, "-o", "json", "--endpoint", node.address}, getTLSFlags("administrator-ops"))...).Output()
	if logEvent("backup on %s: %v: %s", node.name, err, output); err == nil {
		mustSucceed(json.Unmarshal(output, backup))
		latestBackup.Store(backup)
	}
}

// recordRestoredState restores the latest backup on three voters, which must show the state at the backup's cursor.
func recordRestoredState() {
	if latestBackup.Load() == nil {
		takeBackup(replicas[0])
	}
	backup, voters := latestBackup.Load(), getVoters()
	if backup == nil {
		reportFailure("no backup has succeeded")
		return
	}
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
		node.resumePath.Store(nil)
		node.writeConfig(getPath(node.name+".toml"), voters)
		restores = append(restores, exec.Command(settings.binary, "restore", backup.path, "--reviewer", getPath("tls/administrator-ops.pem"), "--config", getPath(node.name+".toml")))
		restores[len(restores)-1].Stderr = eventLog
		mustSucceed(restores[len(restores)-1].Start())
	}
	for index, node := range voters {
		if err := restores[index].Wait(); err != nil {
			reportFailure("restore on %s: %v", node.name, err)
		}
	}
	for _, node := range voters {
		node.startProcess()
	}
	stub := api.NewTidemarkClient(mustGet(grpc.NewClient(voters[0].address, grpc.WithTransportCredentials(credentials.NewTLS(loadTLS("administrator-ops"))), grpc.WithNoProxy())))
	if !repeatCommand("10s", "list", "none/", "--linearizable") {
		return
	}
	for _, prefix := range []string{"p/", largePrefix} {
		if err := observeOnce("restored cluster", "restore", allPrefixes, func(observation *Observation) error {
			err := listRecords(stub, prefix, observation, 20*time.Second)
			for attempt := 0; err != nil && attempt < 20; attempt++ {
				time.Sleep(time.Second)
				err = listRecords(stub, prefix, observation, 20*time.Second)
			}
			observation.Cursor, observation.AtCursor = backup.Cursor, backup.Cursor
			return err
		}); err != nil {
			reportFailure("the list after the restore: %v", err)
		}
	}
}

// runRevertPlanner records the state that each plan of a revert would produce, which the voters compute from their archives.
func runRevertPlanner(ctx context.Context) {
	random := rand.New(rand.NewPCG(settings.seed, 1<<22))
	for ; ctx.Err() == nil; time.Sleep(2 * time.Second) {
		home := drawItem(random, getActiveNodes())
		connection := connectClient(home)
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
