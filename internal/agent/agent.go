// Package agent runs a registered mirror for the programs of one host: it serves their reads, feeds
// OPA and files, and acknowledges to the cluster only what those consumers have activated (I19).
package agent

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"path/filepath"
	"sync"
	"sync/atomic"
	"time"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/agent/delivery"
	"github.com/dosmark/tidemark/internal/agent/files"
	"github.com/dosmark/tidemark/internal/agent/localapi"
	"github.com/dosmark/tidemark/internal/agent/opa"
	"github.com/dosmark/tidemark/internal/platform/syncutil"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/serving/admission"
)

const (
	// After firstOpenTimeout, an agent that cannot start logs the cause. Each further attempt has twice as long, so that any copy can finish.
	firstOpenTimeout = 10 * time.Second
	// deregistrationTimeout is how long a stopping agent waits for a registration that is in flight, and then for its removal.
	deregistrationTimeout = 5 * time.Second
	// minExpiryDelay bounds the rate at which the end of a TTL is checked.
	minExpiryDelay = 20 * time.Millisecond
	// refusalCheckInterval is how soon a refusal of the mirror is logged.
	refusalCheckInterval = 2 * time.Second
)

// Agent is the state of Run.
type Agent struct {
	settings *Settings
	logger   *slog.Logger
	localAPI *localapi.Server
	opa      *opa.Server
	// files is nil without an output directory.
	files             *files.Output
	activationChanged syncutil.Wakeup
	progress          atomic.Pointer[progress]

	// mutex keeps a report from falling between the reading of the registered consumer count and its use.
	mutex    sync.Mutex
	snapshot *delivery.Snapshot
}

// Run runs an agent with valid settings until ctx ends.
func Run(ctx context.Context, settings Settings, logger *slog.Logger) (err error) {
	for _, path := range []*string{&settings.DataDirectory, &settings.OutputDirectory} {
		if *path == "" {
			continue
		}
		if *path, err = filepath.Abs(*path); err != nil {
			return err
		}
	}
	directoryID, lock, err := loadDirectoryID(&settings, logger)
	if err != nil {
		return err
	}
	if lock != nil {
		defer func() { err = errors.Join(err, vfs.CloseLockedFile(lock)) }()
	}
	a := &Agent{settings: &settings, logger: logger, localAPI: &localapi.Server{Name: settings.Name, Prefixes: settings.Prefixes}, activationChanged: syncutil.NewWakeup()}
	a.progress.Store(new(progress))
	opaOptions := opa.Options{
		Prefixes: settings.Prefixes, Validity: settings.OPAValidity, FixedCount: settings.OPACount,
		AllowStale: settings.AllowStale && settings.HTTPListen != "", Changed: a.activationChanged,
		IsReadRefused: func() bool {
			_, err := a.localAPI.GetView()
			return err != nil
		},
	}
	if err := loadOPACount(&opaOptions, &settings, logger); err != nil {
		return err
	}
	a.opa = opa.NewServer(opaOptions)
	if settings.OutputDirectory != "" {
		a.files, err = files.Open(files.Options{
			Directory: settings.OutputDirectory, ReloadCommand: settings.ReloadCommand, ReloadTimeout: settings.ReloadTimeout, Changed: a.activationChanged,
		})
		if err != nil {
			return err
		}
		defer func() { err = errors.Join(err, a.files.Close()) }()
	}
	return a.serveConsumers(ctx, directoryID)
}

func (a *Agent) serveConsumers(stopContext context.Context, directoryID uint64) (err error) {
	ctx, fail := context.WithCancelCause(stopContext)
	defer fail(nil)
	controller := admission.NewController(admission.Limits{}, a.logger)
	go controller.Run(ctx)
	listeners, err := a.newServers(controller)
	if err != nil {
		return err
	}
	stopServing := sync.OnceValue(listeners.stopServing)
	defer func() { err = errors.Join(err, stopServing()) }()
	if err := listeners.startServers(a.settings, fail); err != nil {
		return err
	}
	var tasks sync.WaitGroup
	defer tasks.Wait()
	defer fail(nil)
	if a.files != nil { // The TTLs of inherited files end while the cluster is unreachable, too.
		tasks.Go(func() { a.files.Run(ctx) })
	}
	mirror, err := a.openMirror(ctx, directoryID)
	if err != nil && stopContext.Err() != nil {
		a.logger.Warn("the agent has stopped before it had records; if `tidemark fleet` lists it, confirmations of its keys fail until it returns or is removed", "error", err)
		return nil
	} else if err != nil {
		return err
	}
	a.localAPI.SetMirror(mirror)
	tasks.Go(func() {
		for a.activationChanged.Wait(ctx) {
			a.reportActivation(mirror)
		}
	})
	a.followMirror(ctx, mirror)
	tasks.Wait()
	if stopContext.Err() == nil {
		return errors.Join(context.Cause(ctx), mirror.Close())
	}
	_ = stopServing() // No consumer may get records after the decision of closeMirror. The deferred call reports the error.
	return a.closeMirror(mirror)
}

// openMirror waits for the cluster for as long as ctx lasts, unless the cause needs an operator.
// An attempt outlasts ctx by deregistrationTimeout, because only an open mirror can remove the entry that it may have added.
func (a *Agent) openMirror(ctx context.Context, directoryID uint64) (*client.Mirror, error) {
	settings := a.settings
	options := client.MirrorOptions{
		Endpoints: settings.Endpoints, TLS: settings.TLS, Prefixes: settings.Prefixes, AllowStale: settings.AllowStale,
		MaxMemory: settings.MaxMemory, ClusterID: settings.ClusterID, Agent: &client.AgentOptions{Name: settings.Name, DirectoryID: directoryID},
	}
	extended, cancelExtended := context.WithCancel(context.WithoutCancel(ctx))
	defer cancelExtended()
	defer context.AfterFunc(ctx, func() { time.AfterFunc(deregistrationTimeout, cancelExtended) })()
	for timeout := firstOpenTimeout; ; timeout *= 2 {
		attempt, cancel := context.WithTimeout(extended, timeout)
		mirror, err := client.OpenMirror(attempt, options)
		cancel()
		if !errors.Is(err, context.DeadlineExceeded) || ctx.Err() != nil {
			return mirror, err
		}
		a.logger.Warn("the agent has no records yet", "error", err)
	}
}

// followMirror passes each state of mirror to the outputs, until ctx ends.
func (a *Agent) followMirror(ctx context.Context, mirror *client.Mirror) {
	tracker := delivery.Tracker{AllowStale: a.settings.AllowStale}
	if a.files != nil && a.files.HasInheritedFiles() {
		tracker.ReadInherited = a.files.ReadRecord
	}
	isRefusing, isRegistered, lastRefusalReason := true, false, ""
	// A consumer that has nothing gets no records from beyond their staleness bound (K781). Later states only replace older ones.
	_, _ = mirror.WaitForView(ctx, client.View{})
	for ctx.Err() == nil {
		startTime := time.Now()
		view, err := mirror.GetView()
		var snapshot *delivery.Snapshot
		var expiry time.Time
		if err == nil {
			snapshot = tracker.ApplyView(view, startTime)
			expiry = tracker.GetNextExpiry()
		} else {
			snapshot, expiry = tracker.OmitExpiredKeys(startTime)
		}
		registrationIndex, refusalReason := mirror.GetRegistration()
		isRegistered = isRegistered || registrationIndex != 0 && view.GetPosition().Index >= registrationIndex
		if snapshot != nil {
			snapshot.IsRegistered = isRegistered
			a.publishSnapshot(snapshot, mirror)
		}
		if refusalReason != "" && refusalReason != lastRefusalReason {
			a.logger.Warn("the cluster refuses the agent's registration, so confirmations may not cover it", "reason", refusalReason)
		}
		if lastRefusalReason = refusalReason; err == nil {
			err = a.localAPI.CheckBounds(view)
		}
		if err != nil && !isRefusing {
			a.logger.Warn("the agent refuses reads, and its consumers keep what they have", "error", err)
		} else if err == nil && isRefusing {
			a.logger.Info("the agent is serving", "name", a.settings.Name, "cursor", view.Cursor)
		}
		isRefusing = err != nil
		timeout := refusalCheckInterval
		if !expiry.IsZero() {
			timeout = min(timeout, max(time.Until(expiry), minExpiryDelay))
		}
		wait, cancel := context.WithTimeout(ctx, timeout)
		_, _ = mirror.WaitForView(wait, view) // The next view must be taken after its startTime.
		cancel()
	}
}

func (a *Agent) publishSnapshot(snapshot *delivery.Snapshot, mirror *client.Mirror) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.opa.SetSnapshot(snapshot, mirror.GetRegisteredConsumerCount())
	if a.files != nil {
		a.files.SetSnapshot(snapshot)
	}
	a.snapshot = snapshot
	a.activationChanged.Notify()
}

// reportActivation tells the cluster what all consumers enforce.
func (a *Agent) reportActivation(mirror *client.Mirror) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if a.snapshot == nil {
		return
	}
	activation := a.opa.TakeActivation()
	if a.files != nil {
		activation = delivery.MergeActivations(activation, a.files.GetActivation())
	}
	activation = a.snapshot.LimitActivation(activation, time.Now())
	mirror.ReportActivation(activation)
	previous := a.progress.Swap(&progress{activation, a.snapshot.Position, a.snapshot.Records.Count})
	if isRejected := activation.RejectedPosition.Cursor != 0; isRejected && activation.Problem != previous.Problem {
		a.logger.Error("the records are not active, so their confirmations fail", "cursor", activation.RejectedPosition.Cursor, "error", activation.Problem)
	} else if !isRejected && previous.RejectedPosition.Cursor != 0 {
		a.logger.Info("the records are no longer rejected", "cursor", activation.Position.Cursor)
	}
}

// closeMirror leaves the agent's entry in the journal, unless the operator attests that the consumers have ended or the agent has had none.
// The end of a consumer cannot be observed: it may be paused, or restart with what it has stored.
func (a *Agent) closeMirror(mirror *client.Mirror) error {
	registrationIndex, _ := mirror.GetRegistration()
	mayHaveConsumer := a.files != nil || a.opa.MayHaveOPA() || registrationIndex == 0 || mirror.GetRegisteredConsumerCount() > 0
	if !a.settings.DeregistersOnStop && mayHaveConsumer {
		a.logger.Warn("a consumer may outlast the agent, so confirmations of its keys fail until it returns or `tidemark fleet remove` removes it")
		return mirror.Close()
	}
	ctx, cancel := context.WithTimeout(context.Background(), deregistrationTimeout)
	defer cancel()
	if err := mirror.Deregister(ctx); err != nil {
		return fmt.Errorf("deregister the agent: %w", err)
	}
	return nil
}
