package admission

import (
	"cmp"
	"slices"
)

// reportedClientCount bounds the cardinality of the metrics.
const reportedClientCount = 10

// Usage is one client's record in a pool. Its totals restart after the client has been idle for long.
type Usage struct {
	Client Client
	// HeldCount is the units that the client holds, and GrantedCount their total over time.
	HeldCount, GrantedCount int64
	RefusalCount            int64
}

// Report describes a pool.
type Report struct {
	Name                string
	Capacity, UsedCount int64
	WaiterCount         int
	// Clients holds the heaviest clients by each field of Usage.
	Clients []Usage
}

// GetReport returns the current state of the pool.
func (p *Pool) GetReport() Report {
	p.mutex.Lock()
	report, usages := Report{Name: p.name, Capacity: p.capacity, UsedCount: p.usedCount.Load()}, make([]Usage, 0, len(p.accounts))
	for _, a := range p.accounts {
		report.WaiterCount, usages = report.WaiterCount+a.waiters.Len(), append(usages, a.Usage)
	}
	p.mutex.Unlock()
	for _, compare := range []func(a, b Usage) int{
		func(a, b Usage) int { return cmp.Compare(b.GrantedCount, a.GrantedCount) },
		func(a, b Usage) int { return cmp.Compare(b.HeldCount, a.HeldCount) },
		func(a, b Usage) int { return cmp.Compare(b.RefusalCount, a.RefusalCount) },
	} {
		slices.SortFunc(usages, compare)
		for count := 0; count < reportedClientCount && len(usages) > 0 && compare(usages[0], Usage{}) < 0; count++ {
			report.Clients, usages = append(report.Clients, usages[0]), usages[1:]
		}
	}
	return report
}
