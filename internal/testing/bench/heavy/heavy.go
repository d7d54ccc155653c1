// Package heavy is the client of the fairness scenario. Each of its cases sends
// the most expensive requests of one kind that the stated limits allow, and checks the answers.
package heavy

import (
	"context"
	"crypto/tls"
	"fmt"
	"math"
	"net"
	"slices"
	"sync"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc"

	"github.com/dosmark/tidemark/client"
	"github.com/dosmark/tidemark/internal/config"
	"github.com/dosmark/tidemark/internal/platform/clock"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/transport"
)

// Task is one phase of one case.
type Task struct {
	CaseName string
	// IsPreparation selects the phase that writes the case's data, which is not measured.
	IsPreparation        bool
	Address, HTTPAddress string
	// TLS is zero for plaintext.
	TLS config.TLS
	// HasManyCertificates gives each connection a certificate of its own, from the CA of TLS.
	HasManyCertificates bool
	// Scale multiplies the size of the case.
	Scale float64
	// Duration is how long a case repeats a request that changes nothing.
	Duration time.Duration
}

// LoadTLSConfig returns nil for plaintext.
func (t Task) LoadTLSConfig() (tlsConfig *tls.Config, err error) {
	var credentials *auth.Credentials
	if t.TLS.CAFile != "" {
		credentials, err = auth.LoadCredentials(t.TLS)
	}
	return credentials.NewClientConfig(auth.RoleVoter, auth.RoleReplica), err
}

// Result is what the heavy client itself observed.
type Result struct {
	// Elapsed excludes the time to open watches.
	Elapsed, SlowestCall   time.Duration
	CallCount, FailedCount int
	LastError              string
}

// Case is one kind of expensive request.
type Case struct {
	Name string
	// UsesOneCore confines the node to one core during the case.
	UsesOneCore  bool
	prepare, run func(*session)
}

// FindCase returns the element of Cases with name.
func FindCase(name string) (Case, error) {
	index := slices.IndexFunc(Cases, func(c Case) bool { return c.Name == name })
	if index < 0 {
		return Case{}, fmt.Errorf("unknown case %q; expected one of %q", name, ListCaseNames())
	}
	return Cases[index], nil
}

// ListCaseNames returns the name of each element of Cases.
func ListCaseNames() (names []string) {
	for _, c := range Cases {
		names = append(names, c.Name)
	}
	return names
}

// RunTask returns an error only if task is invalid. The result counts the calls that failed.
func RunTask(ctx context.Context, task Task) (Result, error) {
	selected, err := FindCase(task.CaseName)
	if err != nil {
		return Result{}, err
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	s := &session{Task: task, ctx: ctx, prefix: "heavy/" + task.CaseName + "/", startTime: time.Now()}
	s.tlsConfig, err = task.LoadTLSConfig()
	if err == nil && task.HasManyCertificates {
		err = s.issueForEachConnection()
	}
	if err != nil {
		return Result{}, err
	}
	if !task.IsPreparation {
		selected.run(s)
	} else if selected.prepare != nil {
		selected.prepare(s)
	}
	s.result.Elapsed = time.Since(s.startTime)
	return s.result, nil
}

// session is the state of a running Task. Its connections close when ctx ends.
type session struct {
	Task
	ctx       context.Context
	tlsConfig *tls.Config
	prefix    string
	startTime time.Time

	mutex  sync.Mutex
	result Result
}

func (s *session) scaleCount(count int) int { return max(int(float64(count)*s.Scale), 1) }

func (s *session) openConnection() *grpc.ClientConn {
	network := transport.Network{Dialer: new(net.Dialer), TLS: s.tlsConfig}
	connection, err := network.Connect(s.Address, grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(math.MaxInt32), grpc.WaitForReady(true)))
	if err != nil {
		panic(err) // Connect only validates its options.
	}
	context.AfterFunc(s.ctx, func() { connection.Close() })
	return connection
}

func (s *session) openConnections(count int) []*grpc.ClientConn {
	connections := make([]*grpc.ClientConn, count)
	for index := range connections {
		connections[index] = s.openConnection()
	}
	return connections
}

func (s *session) openGoClient() *client.Client {
	goClient, err := client.New(client.Options{Endpoints: []string{s.Address}, TLS: s.tlsConfig})
	if err != nil {
		panic(err) // New only validates its options.
	}
	context.AfterFunc(s.ctx, func() { goClient.Close() })
	return goClient
}

// recordCall runs call, and adds its duration and error to the result.
func (s *session) recordCall(call func() error) {
	startTime := time.Now()
	err := call()
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.result.CallCount++
	s.result.SlowestCall = max(s.result.SlowestCall, time.Since(startTime))
	if err != nil {
		s.result.FailedCount++
		s.result.LastError = err.Error()
	}
}

// runCalls makes callCount calls, at most concurrency at a time.
func (s *session) runCalls(callCount, concurrency int, call func(index int) error) {
	var group errgroup.Group
	group.SetLimit(concurrency)
	for index := range callCount {
		group.Go(func() error {
			s.recordCall(func() error { return call(index) })
			return nil
		})
	}
	_ = group.Wait()
}

// repeatEachSecond runs round for the task's duration, unless a call has failed.
func (s *session) repeatEachSecond(round func()) {
	for count := 0; count <= int(s.Duration/time.Second) && s.result.FailedCount == 0; count++ {
		nextRound := time.Now().Add(min(time.Second, s.Duration))
		round()
		clock.Sleep(s.ctx, time.Until(nextRound))
	}
}

// repeatCalls keeps concurrency calls in flight for the task's duration.
func (s *session) repeatCalls(concurrency int, call func(callerIndex int) error) {
	var callers sync.WaitGroup
	for index := range concurrency {
		callers.Go(func() {
			for isFirst := true; isFirst || time.Since(s.startTime) < s.Duration && s.ctx.Err() == nil; isFirst = false {
				s.recordCall(func() error { return call(index) })
			}
		})
	}
	callers.Wait()
}
