package checker

import (
	"context"
	cryptorand "crypto/rand"
	"fmt"
	"math/rand/v2"
	"sync"
	"time"

	"github.com/dosmark/tidemark/api"
)

const minTTL, maxTTL = 300 * time.Millisecond, 1500 * time.Millisecond

// TemporaryKey is one saved put with a TTL, of a key that nothing else writes.
type TemporaryKey struct {
	Call
	TTL    time.Duration
	Probes []Probe
}

// Probe is an answered call that shows whether a TemporaryKey is present.
type Probe struct {
	Call
	// Kind names the type of the call.
	Kind      string
	IsPresent bool
}

// probeTemporaryKey puts a key with a TTL. The moment that the TTL has passed, it
// looks for the key on every endpoint, and through the writer as soon as there is one.
func (r *Run) probeTemporaryKey(random *rand.Rand) {
	key, ttl := r.getUnlistedKey("ttl/"+cryptorand.Text()), (minTTL + time.Duration(random.Int64N(int64(maxTTL-minTTL)))).Truncate(time.Millisecond)
	name, driver := selectDriver[nodeDriver](r)
	var version uint64
	put, isAnswered := r.sendProbe(name, "put", func(ctx context.Context) (bool, error) {
		response, err := driver.node.Put(ctx, &api.PutRequest{Key: key, TtlMs: new(uint64(ttl.Milliseconds()))})
		version = response.GetCursor()
		return response.GetOutcome() == api.Outcome_OUTCOME_SAVED, err
	})
	if !isAnswered || !put.IsPresent {
		r.sleepWhileRunning(retryDelay)
		return
	}
	r.sleepWhileRunning(ttl)

	temporary := TemporaryKey{Call: put.Call, TTL: ttl}
	var mutex sync.Mutex
	recordProbe := func(probe Probe, isAnswered bool) bool {
		mutex.Lock()
		defer mutex.Unlock()
		if isAnswered {
			temporary.Probes = append(temporary.Probes, probe)
		}
		return isAnswered
	}
	var probes sync.WaitGroup
	for _, endpoint := range r.listEndpoints() {
		probes.Go(func() { recordProbe(r.probeByRead(endpoint.Endpoint, key, &api.ReadOptions{})) })
	}
	for _, m := range r.listMirrors() {
		recordProbe(r.probeMirror(m, key))
	}
	probeWriter := func() (Probe, bool) {
		return r.probeByRead(r.pickEndpoint(), key, &api.ReadOptions{Linearizable: true})
	}
	if random.IntN(2) == 0 {
		probeWriter = func() (Probe, bool) { return r.probeByCondition(key, version) }
	}
	for !recordProbe(probeWriter()) && r.isActive() {
		r.sleepWhileRunning(retryDelay)
	}
	probes.Wait()

	r.mutex.Lock()
	defer r.mutex.Unlock()
	r.history.TemporaryKeys = append(r.history.TemporaryKeys, temporary)
}

func (r *Run) sendProbe(endpointName, kind string, send func(context.Context) (isPresent bool, err error)) (probe Probe, isAnswered bool) {
	ctx, cancel := context.WithTimeout(r.lifetime, callTimeout)
	defer cancel()
	start := r.getTime()
	isPresent, err := send(ctx)
	return Probe{Call{endpointName, start, r.getTime()}, kind, isPresent}, err == nil
}

func (r *Run) probeByRead(endpoint Endpoint, key []byte, options *api.ReadOptions) (probe Probe, isAnswered bool) {
	return r.sendProbe(endpoint.Name, fmt.Sprintf("read with options {%v}", options), func(ctx context.Context) (bool, error) {
		response, err := endpoint.Driver.ReadKeys(ctx, &api.MultiGetRequest{Keys: [][]byte{key}, Options: options})
		return err == nil && response.Records[0].GetVersion() != 0, err
	})
}

func (r *Run) probeByCondition(key []byte, version uint64) (probe Probe, isAnswered bool) {
	name, driver := selectDriver[nodeDriver](r)
	return r.sendProbe(name, "conditional delete", func(ctx context.Context) (bool, error) {
		response, err := driver.node.Delete(ctx, &api.DeleteRequest{Key: key, IfVersion: &version})
		isSaved := response.GetOutcome() == api.Outcome_OUTCOME_SAVED
		if err == nil && !isSaved && response.Code != api.WriteCode_WRITE_CODE_CONDITION_FAILED {
			err = fmt.Errorf("the condition was not evaluated: %v", response.Code)
		}
		return isSaved, err
	})
}

func (a *analysis) checkTTLs() {
	promise := a.report.GetResult(PromiseTTLs)
	for _, key := range a.history.TemporaryKeys {
		for _, probe := range key.Probes {
			if probe.Start >= key.End+key.TTL {
				promise.recordCheck(!probe.IsPresent, func() string {
					return fmt.Sprintf("%+v found a key that %+v had put with a TTL of %v", probe, key.Call, key.TTL)
				})
			}
		}
	}
}
