package checker

import (
	"context"
	"fmt"
	"math/rand/v2"
	"slices"
	"sync"

	"github.com/dosmark/tidemark/api"
)

const (
	counterCount = 10
	// hotGroup receives a fifth of all accesses.
	hotGroup Group = 1
	// pushGroupCount groups have more keys than an ordinary transaction may write.
	pushGroupCount = 70
)

// writer is one client that writes through one endpoint, and retries through any.
type writer struct {
	run    *Run
	home   Endpoint
	random *rand.Rand
}

func (r *Run) pickGroup(random *rand.Rand) Group {
	if random.IntN(5) == 0 {
		return hotGroup
	}
	return hotGroup + 1 + Group(random.IntN(r.groupCount-2))
}

// pickKeys returns up to maxCount distinct keys.
func (r *Run) pickKeys(random *rand.Rand, maxCount int) []Key {
	var keys []Key
	for range maxCount {
		if key := r.pickGroup(random).getKey(random.IntN(groupSize)); !slices.Contains(keys, key) {
			keys = append(keys, key)
		}
	}
	return keys
}

func (w *writer) sendRandomWrite() {
	keys := w.run.pickKeys(w.random, 3)
	write := &Write{Puts: keys[:1]}
	switch percentile := w.random.IntN(100); {
	case percentile < 50: // A plain put.
	case percentile < 70:
		write.Conditions = w.readVersions(keys[:1])
	case percentile < 80:
		write.Puts, write.Conditions = keys, w.readVersions(keys)
	case percentile < 87:
		write.Puts = keys
	case percentile < 97:
		write.Deletes = keys[1:]
	case percentile < 98:
		if group := w.run.pickGroup(w.random); !group.containsKey(keys[0]) {
			write.DeletedGroups = []Group{group}
		}
	default: // A write that changes nothing.
		write = &Write{Deletes: []Key{counterGroup.getKey(counterCount)}}
	}
	w.sendWrite(write)
}

// sendPush puts or deletes every key of pushGroupCount groups.
func (r *Run) sendPush(random *rand.Rand) {
	push := &Write{IsPush: true}
	for group := range Group(pushGroupCount) {
		keys := (hotGroup + group).listKeys()
		deleteCount := random.IntN(groupSize / 2)
		push.Deletes, push.Puts = append(push.Deletes, keys[:deleteCount]...), append(push.Puts, keys[deleteCount:]...)
	}
	(&writer{run: r, home: r.pickRetryEndpoint(), random: random}).sendWrite(push)
}

// readVersions returns conditions on the versions that the home endpoint shows,
// or none if it does not answer.
func (w *writer) readVersions(keys []Key) []Condition {
	read := Read{Keys: keys}
	if w.run.sendRead(w.run.lifetime, w.home, &read, callTimeout) != nil {
		return nil
	}
	conditions := make([]Condition, len(read.Records))
	for index, record := range read.Records {
		conditions[index] = Condition{record.Key, record.Version}
	}
	return conditions
}

func (w *writer) sendIncrement() {
	read := Read{Keys: []Key{counterGroup.getKey(w.random.IntN(counterCount))}}
	if w.run.sendRead(w.run.lifetime, w.home, &read, callTimeout) != nil || len(read.Records) == 0 {
		w.run.sleepWhileRunning(retryDelay)
		return
	}
	counter := read.Records[0]
	w.sendWrite(&Write{Conditions: []Condition{{read.Keys[0], counter.Version}}, Puts: read.Keys, Count: counter.Count + 1})
}

// sendWrite records the write, and repeats it until its outcome is definite.
func (w *writer) sendWrite(write *Write) Attempt {
	r := w.run
	r.recordWrite(write)

	// One write in 20 is also sent through a second endpoint at the same time.
	isDuplicated := !w.home.IgnoresRequestIDs && w.random.IntN(20) == 0
	options := &api.WriteOptions{
		RequestId:        fmt.Sprint(r.encoding.prefix, write.ID),
		RetryAfterCursor: r.newestCursor.Load(),
		FirstAttempt:     !isDuplicated && w.random.IntN(2) == 0,
	}
	if r.workload.OtherClient != nil && w.random.IntN(5) == 0 {
		other := &Write{Puts: r.pickKeys(w.random, 1)}
		r.recordWrite(other)
		other.Attempts = []Attempt{r.sendAttempt(*r.workload.OtherClient, other, options)}
	}
	if isDuplicated {
		write.Attempts = r.sendDuplicates(write, options, w.home, r.pickRetryEndpoint())
	} else {
		write.Attempts = []Attempt{r.sendAttempt(w.home, write, options)}
	}
	for !w.home.IgnoresRequestIDs && canResolve(write.GetResult()) && r.sleepWhileRunning(retryDelay) {
		retryOptions := &api.WriteOptions{RequestId: options.RequestId, RetryAfterCursor: options.RetryAfterCursor}
		write.Attempts = append(write.Attempts, r.sendAttempt(r.pickRetryEndpoint(), write, retryOptions))
	}

	result := write.GetResult()
	if result.Code == api.WriteCode_WRITE_CODE_STORAGE_FAILED {
		r.hasStorageRefusal.Store(true)
	}
	if result.Outcome == api.Outcome_OUTCOME_SAVED {
		r.savedCount.Add(1)
	} else if result.Code != api.WriteCode_WRITE_CODE_CONDITION_FAILED {
		r.sleepWhileRunning(retryDelay)
	}
	return result
}

func (r *Run) recordWrite(write *Write) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.Writes = append(r.history.Writes, write)
	write.ID = WriteID(len(r.history.Writes))
}

func canResolve(attempt Attempt) bool {
	return attempt.Outcome == api.Outcome_OUTCOME_UNKNOWN && attempt.Code != api.WriteCode_WRITE_CODE_REQUEST_ID_EXPIRED
}

// pickRetryEndpoint needs at least one endpoint that honors request IDs.
func (r *Run) pickRetryEndpoint() Endpoint {
	for {
		if endpoint := r.pickEndpoint(); !endpoint.IgnoresRequestIDs {
			return endpoint
		}
	}
}

func (r *Run) sendDuplicates(write *Write, options *api.WriteOptions, endpoints ...Endpoint) []Attempt {
	attempts := make([]Attempt, len(endpoints))
	var calls sync.WaitGroup
	for index, endpoint := range endpoints {
		calls.Go(func() { attempts[index] = r.sendAttempt(endpoint, write, options) })
	}
	calls.Wait()
	slices.SortFunc(attempts, func(a, b Attempt) int { return int(a.Start - b.Start) })
	return attempts
}

func (r *Run) sendAttempt(endpoint Endpoint, write *Write, options *api.WriteOptions) Attempt {
	ctx, cancel := context.WithTimeout(r.lifetime, callTimeout)
	defer cancel()
	attempt := Attempt{Call: Call{Endpoint: endpoint.Name, Start: r.getTime()}}
	response, err := endpoint.Driver.Write(ctx, r.encoding.encodeWrite(write, options))
	attempt.End = r.getTime()
	if err != nil {
		return attempt
	}
	attempt.Outcome, attempt.Code, attempt.Cursor = response.Outcome, response.Code, response.Cursor
	for newest := r.newestCursor.Load(); attempt.Cursor > newest; newest = r.newestCursor.Load() {
		r.newestCursor.CompareAndSwap(newest, attempt.Cursor)
	}
	return attempt
}
