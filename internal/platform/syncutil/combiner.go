package syncutil

import "sync"

// Combiner runs functions one at a time, in order of arrival, by flat combining: the goroutine
// in the critical section also runs the functions of those that wait. The zero value is ready to use.
//
// A contended sync.Mutex is handed to a sleeping goroutine, and stays unused until
// the scheduler runs that one. Here a waiter is woken only after its function has
// run, so wake-ups overlap with the critical section. See journal/write-path.md.
type Combiner struct {
	mutex sync.Mutex
	// isBusy is true while a goroutine is in the critical section. waiting is empty otherwise.
	isBusy bool
	// waiting has at most one element for each calling goroutine.
	waiting []call
}

type call struct {
	function func()
	done     chan struct{}
}

// Run returns after function has run, possibly on another goroutine. function must not call Run.
func (c *Combiner) Run(function func()) {
	if done := c.enterOrEnqueue(function); done != nil {
		<-done
		return
	}
	function()
	// The caller has work of its own, so it serves one round and leaves any others to a new goroutine.
	if calls := c.takeCallsOrLeave(); calls != nil {
		if calls = c.runRound(calls); calls != nil {
			go c.runRounds(calls)
		}
	}
}

// TryRun runs function and returns true, unless another one is running. It neither waits for other functions nor runs them.
func (c *Combiner) TryRun(function func()) (hasRun bool) {
	c.mutex.Lock()
	wasBusy := c.isBusy
	c.isBusy = true
	c.mutex.Unlock()
	if wasBusy {
		return false
	}
	function()
	if calls := c.takeCallsOrLeave(); calls != nil {
		go c.runRounds(calls)
	}
	return true
}

// enterOrEnqueue returns nil if the caller has entered the critical section.
func (c *Combiner) enterOrEnqueue(function func()) (done chan struct{}) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.isBusy {
		done = make(chan struct{})
		c.waiting = append(c.waiting, call{function, done})
	}
	c.isBusy = true
	return done
}

// takeCallsOrLeave returns nil if the caller has left the critical section.
func (c *Combiner) takeCallsOrLeave() (calls []call) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	calls, c.waiting, c.isBusy = c.waiting, nil, c.waiting != nil
	return calls
}

// runRound runs calls, and returns the result of takeCallsOrLeave.
func (c *Combiner) runRound(calls []call) []call {
	for _, call := range calls {
		call.function()
		close(call.done)
	}
	return c.takeCallsOrLeave()
}

func (c *Combiner) runRounds(calls []call) {
	for calls != nil {
		calls = c.runRound(calls)
	}
}
