package admission

import "sync"

// Mutex is a lock that its waiters get in the order of a Queue. The zero value is unlocked.
type Mutex[Key comparable] struct {
	mutex    sync.Mutex
	isLocked bool
	waiters  Queue[Key, chan struct{}]
}

// Lock waits for the turn of client, whose work under the lock has cost.
func (m *Mutex[Key]) Lock(client Key, cost int) {
	granted := make(chan struct{})
	m.mutex.Lock()
	if m.waiters.PushItem(client, granted, cost); !m.isLocked {
		m.grantNext()
	}
	m.mutex.Unlock()
	<-granted
}

// Unlock passes the lock to the next waiter.
func (m *Mutex[Key]) Unlock() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.grantNext()
}

func (m *Mutex[Key]) grantNext() {
	if m.isLocked = m.waiters.GetLength() > 0; m.isLocked {
		close(m.waiters.PopItem())
	}
}
