package admission

import (
	"cmp"
	"container/list"
	"context"
	"errors"
	"fmt"
	"maps"
	"sync"
	"sync/atomic"

	"github.com/tidwall/btree"
)

// ErrOverloaded is wrapped by every refusal.
var ErrOverloaded = errors.New("node is overloaded")

const (
	// reserveDivisor sets what a client must leave free: its own units with the new ones, divided by this.
	reserveDivisor = 8
	// minSweepCount is the number of accounts below which idle ones keep their counters.
	minSweepCount = 1024
)

// Client names a certificate's role and subject or, without TLS, a connection's remote address.
type Client string

// Pool is a weighted semaphore that is fair among clients. Units cannot be
// taken back, so a client must leave a reserve in proportion to what it holds.
// One client can fill 8/9 of the pool, and one that holds less still finds room.
type Pool struct {
	name string
	// usedCount is written under mutex.
	usedCount atomic.Int64
	// budget, if set, is charged unitSize bytes for each unit.
	budget   *budget
	unitSize int64
	// isNewestFirst serves the waiters of each client in reverse order. It is set before the first use.
	isNewestFirst bool

	mutex    sync.Mutex
	capacity int64
	accounts map[Client]*account
	// queue holds the accounts that have waiters, in the order of compareAccounts.
	queue      *btree.BTreeG[*account]
	grantCount uint64
	// sweepCount is the number of accounts at which the idle ones are next removed.
	sweepCount int
}

// account is one client's part of a pool.
type account struct {
	Usage
	pool *Pool
	// waiters holds *waiter values, in the order of service.
	waiters list.List
	// demand and turn are the account's key in Pool.queue. demand is what it
	// would hold with its first waiter, and turn rotates the accounts of equal demand.
	demand int64
	turn   uint64
	// isRecent is true if the account was used since the last sweep.
	isRecent bool
}

type waiter struct {
	cost    int64
	granted chan struct{}
}

func compareAccounts(a, b *account) int {
	return cmp.Or(cmp.Compare(a.demand, b.demand), cmp.Compare(a.turn, b.turn), cmp.Compare(a.Client, b.Client))
}

// NewPool returns a pool of capacity units. name is their plural, such as "watches".
func NewPool(name string, capacity int64) *Pool {
	isLess := func(a, b *account) bool { return compareAccounts(a, b) < 0 }
	return &Pool{name: name, capacity: capacity, accounts: map[Client]*account{}, queue: btree.NewBTreeGOptions(isLess, btree.Options{NoLocks: true})}
}

// Grant is the units of one acquisition. The zero value holds nothing.
type Grant struct {
	account *account
	cost    int64
}

// Release returns the units. It must be called once.
func (g Grant) Release() {
	if g.account == nil {
		return
	}
	p := g.account.pool
	p.mutex.Lock()
	defer p.mutex.Unlock()
	g.account.HeldCount -= g.cost
	if g.account.HeldCount < 0 {
		panic(fmt.Sprintf("client %q holds %d %s after a release of %d", g.account.Client, g.account.HeldCount, p.name, g.cost))
	}
	p.addUsed(-g.cost)
	p.updateQueue(g.account)
	p.grantWaiters()
}

// GetCost returns the number of units.
func (g Grant) GetCost() int64 { return g.cost }

// Shrink releases the units beyond cost.
func (g *Grant) Shrink(cost int64) {
	if cost < g.cost {
		Grant{g.account, g.cost - cost}.Release()
		g.cost = cost
	}
}

// GetUsedCount returns the units that all clients hold.
func (p *Pool) GetUsedCount() int64 { return p.usedCount.Load() }

// SetCapacity changes the capacity. Clients keep the units that they hold.
func (p *Pool) SetCapacity(capacity int64) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.capacity = capacity
	p.grantWaiters()
}

func (p *Pool) retryWaiters() {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	p.grantWaiters()
}

// TryAcquire takes cost units for client, or refuses at once.
func (p *Pool) TryAcquire(client Client, cost int64) (Grant, error) {
	p.mutex.Lock()
	defer p.mutex.Unlock()
	a := p.getAccount(client)
	if !p.canSkipQueue(a, cost) {
		return Grant{}, p.refuseClient(a, cost)
	}
	return p.grantUnits(a, cost), nil
}

// Acquire waits for cost units, and refuses only when ctx ends.
func (p *Pool) Acquire(ctx context.Context, client Client, cost int64) (Grant, error) {
	p.mutex.Lock()
	a := p.getAccount(client)
	if p.canSkipQueue(a, cost) {
		defer p.mutex.Unlock()
		return p.grantUnits(a, cost), nil
	}
	w := &waiter{cost: cost, granted: make(chan struct{})}
	element := a.waiters.PushBack(w)
	if p.isNewestFirst {
		a.waiters.MoveToFront(element)
	}
	p.updateQueue(a)
	p.grantWaiters()
	p.mutex.Unlock()

	select {
	case <-w.granted:
		return Grant{a, cost}, nil
	case <-ctx.Done():
	}
	p.mutex.Lock()
	defer p.mutex.Unlock()
	select {
	case <-w.granted:
		return Grant{a, cost}, nil
	default:
		a.waiters.Remove(element)
		p.updateQueue(a)
		p.grantWaiters()
		return Grant{}, p.refuseClient(a, cost)
	}
}

// hasRoom also admits a cost beyond the capacity, if nothing else is held.
func (p *Pool) hasRoom(a *account, cost int64) bool {
	usedCount := p.usedCount.Load()
	if usedCount == 0 {
		return p.capacity > 0
	}
	return usedCount+cost+(a.HeldCount+cost-1)/reserveDivisor <= p.capacity && p.hasBudget(a, cost)
}

func (p *Pool) hasBudget(a *account, cost int64) bool {
	return p.budget == nil || p.budget.hasRoom(a.HeldCount*p.unitSize, cost*p.unitSize)
}

func (p *Pool) canSkipQueue(a *account, cost int64) bool {
	first, hasWaiters := p.queue.Min()
	return p.hasRoom(a, cost) && (!hasWaiters || a.HeldCount+cost < first.demand)
}

func (p *Pool) grantUnits(a *account, cost int64) Grant {
	p.addUsed(cost)
	a.HeldCount, a.GrantedCount = a.HeldCount+cost, a.GrantedCount+cost
	p.queue.Delete(a)
	p.grantCount++
	a.turn = p.grantCount
	p.updateQueue(a)
	return Grant{a, cost}
}

func (p *Pool) addUsed(delta int64) {
	p.usedCount.Add(delta)
	if p.budget != nil {
		p.budget.usedSize.Add(delta * p.unitSize)
	}
}

// updateQueue must follow each change of an account's units or waiters.
func (p *Pool) updateQueue(a *account) {
	p.queue.Delete(a)
	if first := a.waiters.Front(); first != nil {
		a.demand = a.HeldCount + first.Value.(*waiter).cost
		p.queue.Set(a)
	}
}

func (p *Pool) grantWaiters() {
	for a, exists := p.queue.Min(); exists && p.hasRoom(a, a.demand-a.HeldCount); a, exists = p.queue.Min() {
		w := a.waiters.Remove(a.waiters.Front()).(*waiter)
		p.grantUnits(a, w.cost)
		close(w.granted)
	}
}

func (p *Pool) refuseClient(a *account, cost int64) error {
	a.RefusalCount++
	if !p.hasBudget(a, cost) {
		return fmt.Errorf("%w: its clients hold nearly all of their %d bytes of memory, and this client holds %d %s", ErrOverloaded, p.budget.limit, a.HeldCount, p.name)
	}
	return fmt.Errorf("%w: it is near its limit of %d %s, of which this client holds %d", ErrOverloaded, p.capacity, p.name, a.HeldCount)
}

func (p *Pool) getAccount(client Client) *account {
	a := p.accounts[client]
	if a == nil {
		if len(p.accounts) >= max(p.sweepCount, minSweepCount) {
			p.sweepAccounts()
		}
		a = &account{Usage: Usage{Client: client}, pool: p}
		p.accounts[client] = a
	}
	a.isRecent = true
	return a
}

// sweepAccounts removes the accounts that have been idle since the last sweep.
func (p *Pool) sweepAccounts() {
	maps.DeleteFunc(p.accounts, func(_ Client, a *account) bool {
		isIdle := !a.isRecent && a.HeldCount == 0 && a.waiters.Len() == 0
		a.isRecent = false
		return isIdle
	})
	p.sweepCount = len(p.accounts) + len(p.accounts)/2
}
