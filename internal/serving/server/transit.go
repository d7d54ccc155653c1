package server

import (
	"log/slog"
	"sync"
	"sync/atomic"
)

// transitMemory bounds the requests that a node has received and not handled,
// plus the responses that it has not sent (I10). Flow control cannot: its
// windows are per stream. Only closing a connection frees what gRPC has queued
// on it, so beyond the limit the account that holds the most is evicted.
type transitMemory struct {
	limit  int64
	logger *slog.Logger
	size   atomic.Int64

	mutex    sync.Mutex
	accounts map[*transitAccount]struct{}
}

// transitAccount is the share of one gRPC connection or one HTTP response.
type transitAccount struct {
	memory        *transitMemory
	clientAddress string
	// evict must not block, and must lead to the release of the account's memory.
	evict func()

	mutex    sync.Mutex
	size     int64
	isClosed bool
}

func (m *transitMemory) openAccount(clientAddress string, evict func()) *transitAccount {
	account := &transitAccount{memory: m, clientAddress: clientAddress, evict: evict}
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.accounts[account] = struct{}{}
	return account
}

func (m *transitMemory) evictLargest() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.size.Load() <= m.limit {
		return
	}
	var largest *transitAccount
	var largestSize int64
	for account := range m.accounts {
		if size := account.getSize(); size > largestSize {
			largest, largestSize = account, size
		}
	}
	if largest != nil {
		m.logger.Warn("disconnecting the client with the most data in transit", "client", largest.clientAddress, "bytes", largestSize, "node_limit", m.limit)
		m.removeAccount(largest)
		largest.evict()
	}
}

// removeAccount needs m.mutex.
func (m *transitMemory) removeAccount(account *transitAccount) {
	delete(m.accounts, account)
	account.mutex.Lock()
	defer account.mutex.Unlock()
	m.size.Add(-account.size)
	account.size, account.isClosed = 0, true
}

// addBytes releases memory if delta is negative. It has no effect on a closed account.
func (a *transitAccount) addBytes(delta int) {
	isOverLimit := false
	a.mutex.Lock()
	if !a.isClosed {
		a.size += int64(delta)
		isOverLimit = a.memory.size.Add(int64(delta)) > a.memory.limit
	}
	a.mutex.Unlock()
	if isOverLimit {
		a.memory.evictLargest()
	}
}

func (a *transitAccount) getSize() int64 {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.size
}

func (a *transitAccount) closeAccount() {
	a.memory.mutex.Lock()
	defer a.memory.mutex.Unlock()
	a.memory.removeAccount(a)
}
