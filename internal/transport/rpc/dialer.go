package rpc

import (
	"cmp"
	"context"
	"iter"
	"net"
	"net/netip"
	"time"
)

// addressFallbackDelay is how long a dial waits for one address of a host before it also tries the next, as in RFC 8305.
const addressFallbackDelay = 250 * time.Millisecond

// Dialer is a net.Dialer whose callers connect although a lookup takes longer than their timeouts,
// as it does while the first name server is down. The zero value is ready to use.
type Dialer struct {
	Base  net.Dialer
	hosts hostCache
	order addressOrder
}

// DialContext connects to the first address of the host that accepts. See also ReportFailure.
func (d *Dialer) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	host, port, err := net.SplitHostPort(address)
	if _, parseErr := netip.ParseAddr(host); err != nil || parseErr == nil || host == "" {
		return d.Base.DialContext(ctx, network, address)
	}
	ipAddresses, err := d.hosts.resolveHost(ctx, d.Base.Resolver, host)
	if err != nil {
		return nil, &net.OpError{Op: "dial", Net: network, Err: err}
	}
	ips := d.order.sortIPs(address, ipAddresses)
	connection, acceptedIndex, err := d.dialAddresses(ctx, network, ips, port)
	d.order.recordDial(address, ips, acceptedIndex)
	return connection, err
}

// ReportFailure makes the next dial of address prefer another IP address than the last one did.
// A node that is paused or has no data still accepts connections, so only the caller can know.
func (d *Dialer) ReportFailure(address string) (hasOtherIP bool) {
	return d.order.demoteAcceptedIP(address)
}

// TryEachIP repeats attempt, which must dial address, until it succeeds or has failed once for each IP address of the host.
func (d *Dialer) TryEachIP(ctx context.Context, address string, attempt func() error) error {
	for attemptCount := 1; ; attemptCount++ {
		err := attempt()
		if err == nil || ctx.Err() != nil || !d.ReportFailure(address) || attemptCount >= d.order.countIPs(address) {
			return err
		}
	}
}

// WaitForLookup lets a caller that dials only once keep the first lookup out of its timeout. The dial reports a failure.
func (d *Dialer) WaitForLookup(ctx context.Context, address string) {
	if host, _, err := net.SplitHostPort(address); err == nil {
		_, _ = d.hosts.resolveHost(ctx, d.Base.Resolver, host)
	}
}

// StartLookups resolves the hosts of addresses concurrently. Each channel is closed when WaitForLookup returns for its address.
func (d *Dialer) StartLookups(ctx context.Context, addresses []string) []chan struct{} {
	completions := make([]chan struct{}, len(addresses))
	for index, address := range addresses {
		completions[index] = make(chan struct{})
		go func() {
			d.WaitForLookup(ctx, address)
			close(completions[index])
		}()
	}
	return completions
}

// OrderByLookup yields each of addresses after its lookup. It keeps their order,
// except that those whose lookup outlasts the fastest one by timeout come last, in the order of completion.
func (d *Dialer) OrderByLookup(ctx context.Context, addresses []string, timeout time.Duration) iter.Seq[string] {
	return func(yield func(string) bool) {
		timeoutCtx, cancel := context.WithCancel(ctx)
		defer cancel()
		completions := d.StartLookups(ctx, addresses)
		for _, completion := range completions {
			go func() {
				<-completion
				time.AfterFunc(timeout, cancel)
			}()
		}
		delayed, delayedCount := make(chan string, len(addresses)), 0
		for index, completion := range completions {
			select {
			case <-completion:
			case <-timeoutCtx.Done():
			}
			select {
			case <-completion:
				if !yield(addresses[index]) {
					return
				}
			default:
				delayedCount++
				go func() {
					<-completion
					delayed <- addresses[index]
				}()
			}
		}
		for range delayedCount {
			if !yield(<-delayed) {
				return
			}
		}
	}
}

// dialAddresses also returns the index in ips of the connection's address, or -1.
func (d *Dialer) dialAddresses(ctx context.Context, network string, ips []string, port string) (net.Conn, int, error) {
	type dialResult struct {
		index      int
		connection net.Conn
		err        error
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	results := make(chan dialResult)
	var selected dialResult
	var dialErrors []error
	for startedCount, endedCount := 0, 0; ; {
		if startedCount < len(ips) && selected.connection == nil {
			index := startedCount
			startedCount++
			go func() {
				connection, err := d.Base.DialContext(ctx, network, net.JoinHostPort(ips[index], port))
				results <- dialResult{index, connection, err}
			}()
		}
		if endedCount == startedCount {
			break
		}
		select {
		case <-time.After(addressFallbackDelay):
		case result := <-results:
			endedCount++
			switch {
			case result.err != nil:
				dialErrors = append(dialErrors, result.err)
			case selected.connection == nil:
				selected = result
				cancel()
			default:
				result.connection.Close()
			}
		}
	}
	if selected.connection == nil {
		return nil, -1, cmp.Or(dialErrors...)
	}
	return selected.connection, selected.index, nil
}
