package test

import (
	"context"
	"fmt"
	"net"
	"net/http"
	"os"
	"os/exec"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/minio/minio-go/v7"
	"github.com/minio/minio-go/v7/pkg/credentials"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/internal/dev/devcluster"
	"github.com/dosmark/tidemark/internal/testing/testcluster"
	"github.com/dosmark/tidemark/internal/testing/testnode"
)

const (
	s3Bucket, s3AccessKey, s3SecretKey = "backups", "test", "test-secret"

	s3URL = "s3://" + s3Bucket + "/tidemark"
)

// s3Server is a SeaweedFS on loopback.
type s3Server struct {
	*serverProcess
	client *minio.Client
}

func startS3Server(t *testing.T) s3Server {
	directory := t.TempDir()
	identities := fmt.Sprintf(`{"identities":[{"name":"test","credentials":[{"accessKey":%q,"secretKey":%q}],"actions":["Admin"]}]}`, s3AccessKey, s3SecretKey)
	address := testnode.ReserveAddress(t)
	arguments := []string{
		testnode.FindProgram(t, "weed"), "-logtostderr", "server", "-dir=.", "-ip=127.0.0.1", "-ip.bind=127.0.0.1", "-master.telemetry=false",
		"-master.peers=none", "-master.volumeSizeLimitMB=64", "-volume.max=20", "-volume.minFreeSpace=10MiB", "-filer.localSocket=filer.sock",
		"-s3", "-s3.config=" + writeFile(t, identities), "-s3.port.iceberg=0", "-s3.localSocket=s3.sock", "-s3.port=" + getPort(t, address),
	}
	for _, service := range []string{"master", "volume", "filer", "s3"} {
		grpcPort := getPort(t, testnode.ReserveAddress(t))
		arguments = append(arguments, "-"+service+".port.grpc="+grpcPort)
		t.Cleanup(func() { os.Remove("/tmp/seaweedfs-" + service + "-grpc-" + grpcPort + ".sock") }) // No flag moves this socket.
		if service != "s3" {
			arguments = append(arguments, "-"+service+".port="+getPort(t, testnode.ReserveAddress(t)))
		}
	}
	process := (&serverProcess{t: t, arguments: arguments, url: "http://" + address, directory: directory}).startProcess()
	client, err := minio.New(address, &minio.Options{Creds: credentials.NewStaticV4(s3AccessKey, s3SecretKey, ""), Region: "us-east-1", MaxRetries: 1})
	require.NoError(t, err)
	require.EventuallyWithT(t, func(collect *assert.CollectT) {
		assert.NoError(collect, client.MakeBucket(t.Context(), s3Bucket, minio.MakeBucketOptions{}))
	}, progressTimeout, 100*time.Millisecond)
	return s3Server{process, client}
}

func getPort(t *testing.T, address string) string {
	_, port, err := net.SplitHostPort(address)
	require.NoError(t, err)
	return port
}

// buildArguments returns the command line of tidemark with the server's address and static credentials.
func (s s3Server) buildArguments(arguments ...string) []string {
	environment := []string{"env", "AWS_ENDPOINT_URL=" + s.url, "AWS_ACCESS_KEY_ID=" + s3AccessKey, "AWS_SECRET_ACCESS_KEY=" + s3SecretKey}
	return slices.Concat(environment, []string{executable}, arguments)
}

func (s s3Server) runRestore(configPath string) (output string, err error) {
	arguments := s.buildArguments("restore", s3URL, "--config", configPath)
	command := exec.CommandContext(s.t.Context(), arguments[0], arguments[1:]...)
	command.Env = []string{}
	content, err := command.CombinedOutput()
	return string(content), err
}

// readBackupMetric returns 0 if the follower does not answer.
func readBackupMetric(follower *serverProcess, name string) (value float64) {
	_, metrics := follower.sendRequest(http.MethodGet, "/metrics", "")
	if match := regexp.MustCompile(`(?m)^tidemark_backup_` + name + ` (.*)$`).FindStringSubmatch(metrics); match != nil {
		value, _ = strconv.ParseFloat(match[1], 64)
	}
	return value
}

// backupLoad overwrites and deletes keys. Each writer has keys of its own, and ends at its first write with an unknown outcome.
type backupLoad struct {
	writers    sync.WaitGroup
	lastCursor atomic.Uint64
	// changes has the acknowledged changes of each writer, and then the one whose outcome is unknown, with version 0.
	changes [16][]*api.Record
}

func (l *backupLoad) startWriters(ctx context.Context, node api.TidemarkClient) {
	for writer := range l.changes {
		l.writers.Go(func() {
			for number := 0; ; number++ {
				record := &api.Record{Key: fmt.Appendf(nil, "%02d/%d", writer, number%7), Value: fmt.Append(nil, "value ", number)}
				operation := &api.Operation{Type: api.OperationType_OPERATION_TYPE_PUT, Key: record.Key, Value: record.Value}
				if number > 7 && number%5 == 0 {
					record.Value, operation = nil, &api.Operation{Type: api.OperationType_OPERATION_TYPE_DELETE, Key: record.Key}
				}
				response, err := node.Transact(ctx, &api.TransactRequest{Operations: []*api.Operation{operation}})
				if response.GetOutcome() == api.Outcome_OUTCOME_REFUSED {
					continue
				}
				l.changes[writer] = append(l.changes[writer], record)
				if err != nil || response.Outcome != api.Outcome_OUTCOME_SAVED {
					return
				}
				record.Version = response.Cursor
				l.lastCursor.Store(response.Cursor)
			}
		})
	}
}

// requireStateAt requires that history, oldest first, is exactly the changes through cursor, and that records is their result.
func (l *backupLoad) requireStateAt(t *testing.T, cursor uint64, history, records []*api.Record) {
	require.Len(t, history, int(cursor-1))
	describe := func(record *api.Record) string {
		return fmt.Sprintf("%s=%s at %d", record.Key, record.Value, record.Version)
	}
	remaining, expectedRecords := l.changes, map[string]string{}
	for index, change := range history {
		require.EqualValues(t, index+2, change.Version)
		writer, err := strconv.Atoi(string(change.Key[:2]))
		require.NoError(t, err)
		sent := remaining[writer][0]
		remaining[writer] = remaining[writer][1:]
		if sent.Version == 0 {
			sent.Version = change.Version
		}
		require.Equal(t, describe(sent), describe(change))
		expectedRecords[string(sent.Key)] = describe(sent)
		if sent.Value == nil {
			delete(expectedRecords, string(sent.Key))
		}
	}
	actualRecords := map[string]string{}
	for _, record := range records {
		actualRecords[string(record.Key)] = describe(record)
	}
	require.Equal(t, expectedRecords, actualRecords)
}

// readWholeHistory returns the changes, oldest first, with the cursor of each as its version.
func readWholeHistory(ctx context.Context, t *testing.T, node api.TidemarkClient) (changes []*api.Record) {
	for request := new(api.ListHistoryRequest{Prefix: true}); ; {
		page, err := node.ListHistory(ctx, request)
		require.NoError(t, err)
		require.Zero(t, page.TrimCursor)
		for _, event := range page.Events {
			changes = append(changes, &api.Record{Key: event.Key, Value: event.Value, Version: event.Cursor})
		}
		if len(page.NextPageToken) == 0 {
			slices.Reverse(changes)
			return changes
		}
		request.PageToken = page.NextPageToken
	}
}

func TestClusterIsRestoredFromS3AfterEveryVoterIsDestroyedUnderLoad(t *testing.T) {
	testnode.FindProgram(t, "weed")
	s := startCluster(t, devcluster.Options{VoterHistory: testcluster.History})
	bucket, voters, httpAddress := startS3Server(t), s.listVoters(), testnode.ReserveAddress(t)
	follower := (&serverProcess{t: t, url: "http://" + httpAddress, directory: t.TempDir(), arguments: bucket.buildArguments(
		"backup", s3URL, "--follow", "--snapshot-interval", "3s", "--http-listen", httpAddress, "--endpoint", strings.Join(s.getAddresses(voters), ","),
	)}).startProcess()
	waitUntil := func(description string, condition func() bool) {
		require.Eventually(t, condition, progressTimeout, 20*time.Millisecond, description)
	}
	waitUntil("the first snapshot is stored", func() bool { return readBackupMetric(follower, "cursor") > 0 })
	connection, err := s.getNetwork().Connect(s.getNode(voters[0]).Address)
	require.NoError(t, err)
	defer connection.Close()
	node, load := api.NewTidemarkClient(connection), new(backupLoad)
	load.startWriters(t.Context(), node)

	bucket.sendSignal(syscall.SIGSTOP)
	waitUntil("writes are saved while the backup's lag grows", func() bool {
		return readBackupMetric(follower, "lag_seconds") > 2 && float64(load.lastCursor.Load()) > readBackupMetric(follower, "cursor")+100
	})
	bucket.sendSignal(syscall.SIGCONT)
	outageCursor := load.lastCursor.Load()
	waitUntil("the backup has caught up", func() bool {
		return readBackupMetric(follower, "cursor") > float64(outageCursor) && readBackupMetric(follower, "snapshots_total") > 1
	})

	s.injectAction(devcluster.ActionKill, s.listNodes()...)
	failureCount := readBackupMetric(follower, "failures_total")
	waitUntil("the follower has stored all that it received", func() bool { return readBackupMetric(follower, "failures_total") > failureCount+1 })
	reportedCursor := uint64(readBackupMetric(follower, "cursor"))
	follower.stopProcess(syscall.SIGKILL)
	load.writers.Wait()
	s.injectAction(devcluster.ActionWipe, voters...)

	outputs := make([]string, len(voters))
	var restores sync.WaitGroup
	for index, name := range voters {
		restores.Go(func() {
			var err error
			outputs[index], err = bucket.runRestore(s.cluster.GetConfigPath(name))
			assert.NoError(t, err, outputs[index])
		})
	}
	restores.Wait()
	var recordCount, restoredCursor uint64
	_, err = fmt.Sscanf(outputs[0], "restored %d records from cursor %d", &recordCount, &restoredCursor)
	require.NoError(t, err, outputs[0])
	require.GreaterOrEqual(t, restoredCursor, reportedCursor) // A snapshot can be ahead of the journal.
	s.restartNodes(voters...)
	listing, err := node.List(s.newContext(), &api.ListRequest{Options: &api.ReadOptions{Linearizable: true}}, grpc.WaitForReady(true))
	require.NoError(t, err)
	load.requireStateAt(t, restoredCursor, readWholeHistory(s.newContext(), t, node), listing.Records)

	s.injectAction(devcluster.ActionKill, voters...)
	s.injectAction(devcluster.ActionWipe, voters[0])
	requireRestoreFails := func(expectedError string) {
		output, err := bucket.runRestore(s.cluster.GetConfigPath(voters[0]))
		require.Error(t, err, output)
		require.Contains(t, output, expectedError)
	}
	firstKey := (<-bucket.client.ListObjects(t.Context(), s3Bucket, minio.ListObjectsOptions{Prefix: "tidemark/journal-"})).Key
	_, err = bucket.client.PutObject(t.Context(), s3Bucket, firstKey, strings.NewReader("other content"), 13, minio.PutObjectOptions{})
	require.NoError(t, err)
	requireRestoreFails(filepath.Base(firstKey) + " is corrupt")
	require.NoError(t, bucket.client.RemoveObject(t.Context(), s3Bucket, "tidemark/head", minio.RemoveObjectOptions{}))
	requireRestoreFails(os.ErrNotExist.Error())
}
