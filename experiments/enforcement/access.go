package main

import (
	"bytes"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"math/rand/v2"
	"net/http"
	"os"
	"os/exec"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"time"

	"go.etcd.io/etcd/api/v3/etcdserverpb"
	"google.golang.org/grpc"
	"google.golang.org/grpc/backoff"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/api"
	"github.com/dosmark/tidemark/client"
)

// Caller is one certificate with a connection to every node.
type Caller struct {
	name        string
	connections map[*Node]*grpc.ClientConn
	httpClient  *http.Client
}

// lockLease is the newest lease of the client app.
var nextValue, lockLease atomic.Int64

func connectCaller(name string) *Caller {
	config := loadTLS("client-" + name)
	caller := &Caller{name, map[*Node]*grpc.ClientConn{}, &http.Client{Transport: &http.Transport{TLSClientConfig: config.Clone(), MaxIdleConnsPerHost: 8}}}
	for _, node := range nodes {
		caller.connections[node] = mustGet(grpc.NewClient(node.address, grpc.WithTransportCredentials(credentials.NewTLS(config)), grpc.WithNoProxy(), grpc.WithDisableRetry(),
			grpc.WithConnectParams(grpc.ConnectParams{Backoff: backoff.Config{BaseDelay: 300 * time.Millisecond, Multiplier: 1, MaxDelay: 300 * time.Millisecond}, MinConnectTimeout: 5 * time.Second})))
	}
	return caller
}

// newPut returns a put whose value, a JSON string, is unique and also serves as its request ID.
func (c *Caller) newPut(apiName, key string) *Put {
	put := &Put{API: apiName, Author: c.name, Key: key, Value: fmt.Sprintf(`"value-%d"`, nextValue.Add(1))}
	appendLocked(&record.Access.Puts, put)
	return put
}

// callHTTP decodes the response into reply, and returns its status, or 0 without one. A nil body selects GET.
func (c *Caller) callHTTP(ctx context.Context, node *Node, path string, body, reply any) int {
	request := mustGet(http.NewRequestWithContext(ctx, http.MethodGet, "https://"+node.httpAddress+path, nil))
	if body != nil {
		request = mustGet(http.NewRequestWithContext(ctx, http.MethodPost, request.URL.String(), bytes.NewReader(mustGet(json.Marshal(body)))))
		request.Header.Set("Content-Type", "application/json")
	}
	response, err := c.httpClient.Do(request)
	if err != nil {
		return 0
	}
	defer response.Body.Close()
	if json.NewDecoder(response.Body).Decode(reply) != nil {
		return 0
	}
	return response.StatusCode
}

// sendPut records one attempt, and returns its outcome. firstEpoch is the option first_attempt_epoch.
func (c *Caller) sendPut(put *Put, node *Node, firstEpoch uint64, timeout time.Duration) string {
	ctx, cancel := context.WithTimeout(context.Background(), timeout)
	defer cancel()
	attempt := Attempt{Node: node.name, Start: getTime(), Outcome: "unknown"}
	switch put.API {
	case "native":
		response, err := api.NewTidemarkClient(c.connections[node]).Put(ctx, &api.PutRequest{Key: []byte(put.Key), Value: []byte(put.Value), Options: &api.WriteOptions{RequestId: put.Value, FirstAttemptEpoch: firstEpoch}})
		if attempt.Code = status.Code(err).String(); err == nil {
			attempt.Outcome, attempt.Code, attempt.Cursor = strings.ToLower(strings.TrimPrefix(response.Outcome.String(), "OUTCOME_")), response.Code.String(), response.Cursor
		}
	case "http":
		var reply struct{ Cursor uint64 }
		statusCode := c.callHTTP(ctx, node, "/v1/put", map[string]any{"key": put.Key, "value": put.Value, "options": map[string]any{"request_id": put.Value, "first_attempt_epoch": firstEpoch}}, &reply)
		if attempt.Code, attempt.Cursor = formatInteger(statusCode), reply.Cursor; statusCode == http.StatusOK {
			attempt.Outcome = "saved"
		} else if slices.Contains([]int{400, 403, 409, 412, 429}, statusCode) {
			attempt.Outcome = "refused"
		}
	case "etcd":
		request := &etcdserverpb.TxnRequest{Success: []*etcdserverpb.RequestOp{{Request: &etcdserverpb.RequestOp_RequestPut{RequestPut: &etcdserverpb.PutRequest{Key: []byte(put.Key), Value: []byte(put.Value), Lease: put.Lease}}}}}
		if put.LockKey != "" {
			request.Compare = []*etcdserverpb.Compare{{Key: []byte(put.LockKey), Target: etcdserverpb.Compare_CREATE, TargetUnion: &etcdserverpb.Compare_CreateRevision{CreateRevision: int64(put.LockVersion)}}}
		}
		response, err := etcdserverpb.NewKVClient(c.connections[node]).Txn(ctx, request)
		attempt.Code = status.Code(err).String()
		if response.GetSucceeded() {
			attempt.Outcome, attempt.Cursor = "saved", uint64(response.Header.Revision)
		} else if slices.Contains([]codes.Code{codes.OK, codes.Aborted, codes.InvalidArgument, codes.PermissionDenied}, status.Code(err)) {
			attempt.Outcome = "refused"
		}
	}
	attempt.End = getTime()
	incrementCount(fmt.Sprintf("attempts: %s %s %s", put.API, attempt.Outcome, attempt.Code))
	appendLocked(&put.Attempts, attempt)
	return attempt.Outcome
}

// runPuts writes under prefix through the nodes of listNodes. A third of its requests repeat an earlier put, whatever its outcome was.
func (c *Caller) runPuts(ctx context.Context, random *rand.Rand, prefix string, listNodes func() []*Node) {
	var repeatable []*Put
	for ; ctx.Err() == nil; time.Sleep(drawDuration(random, 10, 200)) {
		var put *Put
		if len(repeatable) > 0 && random.IntN(3) == 0 {
			put = drawItem(random, repeatable[max(0, len(repeatable)-60):])
		} else if put = c.newPut(drawItem(random, []string{"native", "http", "etcd"}), fmt.Sprint(prefix, "k", random.IntN(3))); put.API != "etcd" {
			repeatable = append(repeatable, put)
		}
		if len(put.Attempts) == 0 && c.name != "app" {
			switch choice := random.IntN(30); {
			case choice == 0:
				put.Violation, put.Key = "key size", prefix+strings.Repeat("k", 4097-len(prefix))
			case choice == 1:
				put.Violation, put.Key = "prefix without a grant", "lock/other"
			case choice < 5 && put.API == "etcd" && lockLease.Load() != 0:
				put.Violation, put.Lease = "lease of another client", lockLease.Load()
			}
		}
		c.sendPut(put, drawItem(random, listNodes()), 0, drawDuration(random, 100, 5000))
	}
}

// readKey records a local read of key, if the node answers it.
func (c *Caller) readKey(node *Node, apiName, key string) {
	ctx, cancel := context.WithTimeout(context.Background(), time.Second)
	defer cancel()
	read := &KeyRead{API: apiName, Node: node.name, Reader: c.name, Key: key, Start: getTime()}
	switch apiName {
	case "native":
		response, _ := api.NewTidemarkClient(c.connections[node]).Get(ctx, &api.GetRequest{Key: []byte(key)})
		read.Cursor, read.Value = response.GetHeader().GetCursor(), string(response.GetRecord().GetValue())
	case "http":
		var reply struct {
			Header struct{ Cursor uint64 }
			Record struct{ Value string }
		}
		if c.callHTTP(ctx, node, "/v1/get?key="+key, nil, &reply) == http.StatusOK {
			read.Cursor, read.Value = reply.Header.Cursor, reply.Record.Value
		}
	case "etcd":
		response, _ := etcdserverpb.NewKVClient(c.connections[node]).Range(ctx, &etcdserverpb.RangeRequest{Key: []byte(key), Serializable: true})
		if read.Cursor = uint64(response.GetHeader().GetRevision()); len(response.GetKvs()) > 0 {
			read.Value = string(response.Kvs[0].Value)
		}
	}
	if read.End = getTime(); read.Cursor == 0 {
		incrementCount("reads without an answer")
		return
	}
	appendLocked(&record.Access.Reads, read)
}

func (c *Caller) runReads(ctx context.Context, random *rand.Rand, key string) {
	for ; ctx.Err() == nil; time.Sleep(drawDuration(random, 5, 60)) {
		c.readKey(drawItem(random, getActiveNodes()), drawItem(random, []string{"native", "http", "etcd"}), key)
	}
}

// runWatch keeps a watch of prefix open on node. It records each event as a read at its cursor, and each period from a stale response to the next live one.
func (c *Caller) runWatch(ctx context.Context, node *Node, prefix string) {
	for ; ctx.Err() == nil; time.Sleep(100 * time.Millisecond) {
		if !node.isRunning() {
			continue
		}
		start, staleSince := getTime(), time.Duration(0)
		stream, err := api.NewTidemarkClient(c.connections[node]).Watch(ctx, &api.WatchRequest{Prefix: []byte(prefix)})
		for err == nil {
			var response *api.WatchResponse
			response, err = stream.Recv()
			for _, event := range response.GetEvents() {
				appendLocked(&record.Access.Reads, &KeyRead{"watch", node.name, c.name, string(event.Key), string(event.Value), start, getTime(), event.Cursor})
			}
			if isStale := response.GetHeader().GetStale(); isStale && staleSince == 0 {
				staleSince = getTime()
			} else if !isStale && staleSince > 0 {
				appendLocked(&record.Access.StalePeriods, Interval{node.name, staleSince, getTime()})
				staleSince = 0
			}
		}
	}
}

// putMarker saves a write as an administrator, and returns its cursor. The key is under prefix, so that a watcher of prefix would receive it.
func putMarker(connection *client.Client, prefix string) uint64 {
	for deadline := getTime() + 2*time.Minute; getTime() < deadline; time.Sleep(50 * time.Millisecond) {
		put := (&Caller{name: "ops"}).newPut("go", prefix+"k0")
		put.Value = formatInteger(int(nextValue.Add(1))) // An integer meets the schema.
		ctx, cancel := context.WithTimeout(context.Background(), 5*time.Second)
		attempt := Attempt{Start: getTime(), Outcome: "unknown"}
		cursor, err := connection.Put(ctx, put.Key, []byte(put.Value))
		if cancel(); err == nil {
			attempt.Outcome, attempt.Cursor = "saved", cursor
		} else if errors.Is(err, client.ErrRefused) {
			attempt.Outcome = "refused"
		}
		attempt.End = getTime()
		if appendLocked(&put.Attempts, attempt); err == nil {
			return cursor
		}
	}
	reportFailure("no marker under %s was saved in 2 minutes", prefix)
	return 0
}

// saveChange repeats an administrator's command until its change is saved, and returns whether it succeeded without exit status 6.
func saveChange(arguments ...string) bool {
	for deadline := getTime() + 2*time.Minute; getTime() < deadline; time.Sleep(200 * time.Millisecond) {
		var exitError *exec.ExitError
		output, err := runCommand("4s", arguments...)
		isAlreadyWithdrawn := strings.Contains(output, "no grant has exactly") // An attempt with exit status 4 was saved.
		if err == nil || isAlreadyWithdrawn || errors.As(err, &exitError) && exitError.ExitCode() == 6 {
			return err == nil
		}
	}
	reportFailure("%v was not saved in 2 minutes", arguments)
	return false
}

// recordDenial runs the command deny, and records the period until the caller may allow the access again.
func recordDenial(random *rand.Rand, denial Denial, deny []string) {
	connection := connectClient(drawItem(random, getVoters()), "administrator-ops")
	defer connection.Close()
	waitsForFleet := denial.DeniesReads && random.IntN(2) == 0
	if deny[1] != "schema" {
		deny = append(slices.Clone(deny), fmt.Sprint("--wait-fleet=", waitsForFleet))
	}
	if saveChange(deny...) && waitsForFleet {
		denial.ConfirmedAt = getTime()
	}
	denial.FirstCursor = putMarker(connection, denial.Prefix)
	time.Sleep(drawDuration(random, 300, 3000))
	denial.LastCursor, denial.End = putMarker(connection, denial.Prefix), getTime()
	appendLocked(&record.Access.Denials, denial)
	incrementCount("denials: " + denial.Kind)
}

// runLockHolder takes a lock with a lease of 2 s, never renews it, and sends guarded puts for 4 s.
func (c *Caller) runLockHolder(ctx context.Context, random *rand.Rand) {
	for ; ctx.Err() == nil; time.Sleep(drawDuration(random, 10, 300)) {
		callContext, cancel := context.WithTimeout(ctx, 3*time.Second)
		lease, err := etcdserverpb.NewLeaseClient(c.connections[drawItem(random, getActiveNodes())]).LeaseGrant(callContext, &etcdserverpb.LeaseGrantRequest{TTL: 2})
		if cancel(); err != nil {
			continue
		}
		lockLease.Store(lease.ID)
		lock := c.newPut("etcd", "lock/owner")
		if lock.Lease, lock.LockKey = lease.ID, lock.Key; c.sendPut(lock, drawItem(random, getActiveNodes()), 0, 3*time.Second) != "saved" {
			continue
		}
		var puts sync.WaitGroup
		for deadline := getTime() + 4*time.Second; getTime() < deadline; time.Sleep(30 * time.Millisecond) {
			put, node := c.newPut("etcd", "lock/data"), drawItem(random, getActiveNodes())
			put.LockKey, put.LockVersion = lock.Key, lock.Attempts[0].Cursor
			puts.Go(func() { c.sendPut(put, node, 0, 3*time.Second) })
		}
		puts.Wait()
	}
}

// runDenials withdraws and restores access in four ways, takes locks and runs commands while the random faults run. It returns whether the cluster has recovered.
func runDenials(app *Caller) bool {
	ctx, cancel := context.WithCancel(context.Background())
	defer cancel()
	var taskCount atomic.Uint64
	startTask := func(task func(*rand.Rand)) {
		random := rand.New(rand.NewPCG(settings.seed, 1<<51+taskCount.Add(1)))
		observers.Go(func() { task(random) })
	}
	startCaller := func(ctx context.Context, caller *Caller, prefix string, listNodes func() []*Node) {
		for range 6 {
			startTask(func(random *rand.Rand) { caller.runPuts(ctx, random, prefix, listNodes) })
		}
		startTask(func(random *rand.Rand) { caller.runReads(ctx, random, prefix+"k0") })
		for _, node := range nodes {
			observers.Go(func() { caller.runWatch(ctx, node, prefix) })
		}
	}
	alternateAccess := func(denial Denial, allow, deny []string) {
		startTask(func(random *rand.Rand) {
			for ctx.Err() == nil {
				saveChange(allow...)
				time.Sleep(drawDuration(random, 500, 3000))
				recordDenial(random, denial, deny)
			}
		})
	}
	changeGrant := func(verb, flags string) []string { return strings.Fields("admin permissions " + verb + " " + flags) }
	saveChange(changeGrant("withdraw", "--replica fleet")...)
	saveChange(changeGrant("grant", "--replica fleet --write tenant/ --write schema/ --write lock/ --write revoked/ --write "+commandPrefix)...)
	for _, name := range []string{"tenant0", "tenant1"} {
		runSetupCommand(settings.binary, "certs", getPath("tls"), "--client", name)
		prefix := "tenant/" + name + "/"
		flags := fmt.Sprintf("--client %s --read %s --write %[2]s", name, prefix)
		startCaller(ctx, connectCaller(name), prefix, getActiveNodes)
		alternateAccess(Denial{Kind: "grant of a client", Client: name, Prefix: prefix, DeniesReads: true}, changeGrant("grant --wait-fleet=false", flags), changeGrant("withdraw", flags))
	}
	startCaller(ctx, app, "forwarded/", func() []*Node { return replicas })
	alternateAccess(Denial{Kind: "grant of a replica", Client: "app", Prefix: "forwarded/"}, changeGrant("grant --wait-fleet=false", "--replica fleet --write forwarded/"), changeGrant("withdraw", "--replica fleet --write forwarded/"))
	for name, document := range map[string]string{"integer.json": `{"type": "integer"}`, "any.json": `{"type": ["integer", "string"]}`} {
		mustSucceed(os.WriteFile(getPath(name), []byte(document), 0o644))
	}
	startCaller(ctx, app, "schema/", getActiveNodes)
	alternateAccess(Denial{Kind: "schema", Client: "app", Prefix: "schema/"}, []string{"admin", "schema", "set", "schema/", getPath("any.json")}, []string{"admin", "schema", "set", "schema/", getPath("integer.json")})
	startTask(func(random *rand.Rand) {
		for number := 0; ctx.Err() == nil; number++ {
			name := fmt.Sprint("revoked", number)
			prefix := "revoked/" + name + "/"
			runSetupCommand(settings.binary, "certs", getPath("tls"), "--client", name)
			saveChange(changeGrant("grant --wait-fleet=false", fmt.Sprintf("--client %s --read %s --write %[2]s", name, prefix))...)
			callerContext, stopCaller := context.WithCancel(ctx)
			caller := connectCaller(name)
			startCaller(callerContext, caller, prefix, getActiveNodes)
			time.Sleep(drawDuration(random, 1000, 4000))
			recordDenial(random, Denial{Kind: "revocation", Client: name, Prefix: prefix, DeniesReads: true}, []string{"admin", "revoke", getPath("tls/client-" + name + ".pem")})
			stopCaller()
			for _, connection := range caller.connections {
				connection.Close()
			}
		}
	})
	for index := range 2 {
		startTask(func(random *rand.Rand) { app.runLockHolder(ctx, random) })
		startTask(func(random *rand.Rand) { runCommands(ctx, random, getPath(fmt.Sprint("input", index))) })
	}
	time.Sleep(3 * time.Second)
	isHealthy := runFaults(getTime() + settings.duration)
	cancel()
	observers.Wait()
	return isHealthy
}

// runFailedSyncs fails the writer's sync of one known put while every replica but the first joins, and repeats that put on every node.
// No other write is sent until that put has reached the writer, so the record shows which write's sync has failed.
func runFailedSyncs(app *Caller) bool {
	ctx, cancel := context.WithCancel(context.Background())
	defer observers.Wait()
	defer cancel()
	random := rand.New(rand.NewPCG(settings.seed, 1<<52))
	for _, node := range getActiveNodes() {
		observers.Go(func() { app.runWatch(ctx, node, "sync/") })
		observers.Go(func() {
			for ; ctx.Err() == nil; time.Sleep(20 * time.Millisecond) {
				app.readKey(node, "native", "sync/failed")
			}
		})
	}
	for range settings.failedSyncCount {
		time.Sleep(2 * time.Second)
		var group sync.WaitGroup
		for _, node := range replicas[1:] {
			delay := drawDuration(random, 1, 1000)
			group.Go(func() { restartNode("wipe", node, delay) })
		}
		time.Sleep(drawDuration(random, 300, 2000))
		writer, put := findWriter(), app.newPut(drawItem(random, []string{"native", "http", "etcd"}), "sync/failed")
		epoch := writer.status.Load().GetEpoch()
		mustSucceed(writer.sendFaultCommand("fail-sync"))
		put.FailedSyncAt = getTime()
		for _, node := range append(getVoters(), replicas[0]) {
			put.Subscribers = append(put.Subscribers, node.name)
		}
		logEvent("the sync of %s fails on %s in epoch %d", put.Value, writer.name, epoch)
		timeout := drawItem(random, []time.Duration{100 * time.Millisecond, 20 * time.Second})
		group.Go(func() { app.sendPut(put, writer, 0, timeout) })
		time.Sleep(100 * time.Millisecond)
		for _, node := range getActiveNodes() {
			for index := range 20 {
				group.Go(func() { app.sendPut(app.newPut("native", fmt.Sprint("sync/k", index)), node, 0, 20*time.Second) })
			}
			if delay := drawDuration(random, 1, 3000); put.API != "etcd" {
				group.Go(func() { time.Sleep(delay); app.sendPut(put, node, epoch, 20*time.Second) })
			}
		}
		if random.IntN(2) == 0 {
			put.Subscribers = slices.DeleteFunc(put.Subscribers, func(name string) bool { return name == writer.name })
			restartNode("kill", writer, 0) // Its recovery finds the bytes of put in the log.
		}
		if group.Wait(); !recoverCluster() {
			return false
		}
	}
	return true
}

// runAccess records failed syncs, and then denials and locks under random faults. The history of all keys completes the record.
func runAccess() {
	record.Access = &AccessRecord{}
	app := connectCaller("app")
	if !runFailedSyncs(app) || !runDenials(app) {
		return
	}
	connection := connectClient(getVoters()[0], "administrator-ops")
	defer connection.Close()
	ctx, cancel := context.WithTimeout(context.Background(), time.Minute)
	defer cancel()
	for page, err := range connection.ListHistory(ctx, client.HistoryQuery{IsPrefix: true, ThroughCursor: putMarker(connection, "last/")}) {
		if err != nil || page.TrimCursor > 1 {
			reportFailure("the history is trimmed at cursor %d, or failed with %v", page.TrimCursor, err)
			return
		}
		record.Access.Journal = append(record.Access.Journal, page.Events...)
	}
	slices.Reverse(record.Access.Journal)
}
