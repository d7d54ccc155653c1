package node

import (
	"context"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"
	"net"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/zeebo/xxh3"

	"github.com/dosmark/tidemark/internal/model/identity"
	"github.com/dosmark/tidemark/internal/platform/vfs"
	"github.com/dosmark/tidemark/internal/replica/roster"
	"github.com/dosmark/tidemark/internal/serving/auth"
	"github.com/dosmark/tidemark/internal/serving/forward"
	"github.com/dosmark/tidemark/internal/transport"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// newRosterEntry requires the listener and the lock of the data directory, and must precede the opening of the store.
func (n *Node) newRosterEntry() (roster.Entry, error) {
	hostName, hostErr := os.Hostname()
	advertisedHost, _, addressErr := net.SplitHostPort(n.identity.Address)
	directory, directoryErr := filepath.Abs(n.configuredPath) // Earlier releases derive the location from this path.
	if err := errors.Join(hostErr, addressErr, directoryErr); err != nil {
		return roster.Entry{}, err
	}
	n.removeStaleStartFile()
	_, storeErr := n.fs.ListDirectory(filepath.Join(n.settings.DataDirectory, StoreDirectoryName))
	location, err := roster.OpenLocation(roster.LocationOptions{
		HostName: hostName, AdvertisedHost: advertisedHost, LogicalPath: directory,
		FS: n.environment.FS, DataDirectory: n.settings.DataDirectory, HasStore: storeErr == nil, NewDirectoryID: cryptorand.Text(),
		DirectoryStamp: vfs.ReadStamp(n.settings.DataDirectory),
	})
	return roster.Entry{
		Location: location,
		RosterEntry: &peerpb.RosterEntry{
			MemberId: rand.Uint64() | 1,
			Name:     strings.ToValidUTF8(n.identity.Name, "?"), Region: n.identity.Region, Address: n.identity.Address,
			IsVoter: n.identity.IsVoter, ListenerId: computeListenerID(n.listener.Addr().String(), n.identity.Address, hostName, directory),
		},
	}, err
}

// removeStaleStartFile removes the file with which an earlier release starts under --serve-stale. After a downgrade it would
// let that release answer from before what this process confirms. A node must start on a read-only disk, so errors are ignored.
func (n *Node) removeStaleStartFile() {
	if n.fs.Remove(filepath.Join(n.settings.DataDirectory, "confirmed-index")) == nil {
		_ = n.fs.SyncDirectory(n.settings.DataDirectory)
	}
}

// computeListenerID returns peerpb.RosterEntry.ListenerId. Without /proc that is 0, and a predecessor's entry must expire.
// Virtual machines from one memory snapshot share the boot ID and the namespace, and differ in the advertised address.
func computeListenerID(boundAddress, advertisedAddress, hostName, dataDirectory string) uint64 {
	bootID, bootErr := os.ReadFile("/proc/sys/kernel/random/boot_id")
	namespace, namespaceErr := os.Readlink("/proc/self/ns/net")
	if bootErr != nil || namespaceErr != nil {
		return 0
	}
	return xxh3.HashString(strings.Join([]string{string(bootID), namespace, boundAddress, advertisedAddress, hostName, dataDirectory}, "\x00"))
}

func (n *Node) buildRosterAgent(entry roster.Entry) *roster.Agent {
	return roster.NewAgent(roster.Options{
		MemberOptions: roster.MemberOptions{
			Entry: entry, GetSafeTime: n.getSafeTime, GetOwner: n.getRosterOwner,
		},
		Store: n.store, Clock: n.environment.Clock, ObserveStateChanges: n.countPolicyBatch,
		Authenticate: func(ctx context.Context) (identity.Client, error) {
			caller := auth.GetClient(ctx)
			return caller, n.permissions.CheckCertificate(caller)
		},
		AuthenticateWithoutSlot: func(ctx context.Context) (identity.Client, error) {
			caller := auth.GetClient(ctx)
			return caller, n.checkCertificateWithoutSlot(caller)
		},
		GetServer:   auth.GetServer,
		SaveRequest: n.saveRosterRequest,
		SaveCommand: func(ctx context.Context, header *peerpb.CommandHeader, update *peerpb.StateUpdate) (bool, error) {
			if n.voter == nil {
				return false, n.newRedirectError()
			}
			return n.voter.SaveCommand(ctx, header, update)
		},
		GetParents: n.replica.GetParents,
		Network:    n.newNetwork(auth.RoleVoter, auth.RoleReplica),
		Logger:     n.logger,

		NewFormerNetwork: n.newFormerNetwork,
	})
}

func (n *Node) getRosterOwner() string {
	if n.credentials == nil {
		return ""
	}
	return peerpb.FormatOwner(n.credentials.GetClient())
}

func (n *Node) getSafeTime() time.Duration {
	if n.voter != nil {
		return n.voter.GetSafeTime()
	}
	return n.replica.GetSafeTime()
}

func (n *Node) listRosterWarnings() (warnings []string) {
	serving := n.service.GetServingState()
	if serving.ExceedsStalenessBound {
		return []string{fmt.Sprintf("fenced: the node refuses reads, because it may be more than %v behind", serving.StalenessBound)}
	}
	for _, prefix := range serving.ExceededPrefixes {
		warnings = append(warnings, fmt.Sprintf("fenced: the node refuses reads of prefix %q, because it may be behind that prefix's bound", prefix.Key))
	}
	slices.Sort(warnings)
	return warnings
}

func (n *Node) saveRosterRequest(ctx context.Context, request roster.Request) (reportIndex uint64, err error) {
	forwarder := n.forwarder
	if request.Owner != "" && request.Owner != n.getRosterOwner() {
		var stopForwarder func()
		if forwarder, stopForwarder, err = n.startFormerForwarder(ctx, request.Owner); err != nil {
			return 0, fmt.Errorf("%w: %w", roster.ErrRefused, err)
		}
		defer stopForwarder()
	}
	result := forwarder.Write(ctx, forward.Request{StateUpdate: request.StateUpdate, ReportRecipient: string(request.ReportRecipient), Client: request.Client})
	if errors.Is(result.Err, forward.ErrUnavailable) {
		result.Err = fmt.Errorf("%w: %w", roster.ErrUnreachable, result.Err)
	}
	if errors.Is(result.Err, forward.ErrWriterChanged) {
		result.Err = fmt.Errorf("%w: %w", roster.ErrFailover, result.Err)
	}
	if result.Outcome == forward.Refused {
		return 0, fmt.Errorf("%w: %w", roster.ErrRefused, result.Err)
	}
	return result.ReportIndex, result.Err
}

// newFormerNetwork connects to voters with the certificate that the node had as owner. No other may remove the entry of that name.
func (n *Node) newFormerNetwork(owner string) (transport.Network, error) {
	for _, former := range n.credentials.ListFormer() {
		if peerpb.FormatOwner(former.GetClient()) == owner && n.permissions.CheckCertificate(former.GetClient()) == nil {
			return n.newMemberNetworkWith(former), nil
		}
	}
	return transport.Network{}, fmt.Errorf("the node has no valid certificate of %s", owner)
}

// startFormerForwarder returns a forwarder on the result of newFormerNetwork.
func (n *Node) startFormerForwarder(ctx context.Context, owner string) (_ *forward.Forwarder, stopForwarder func(), _ error) {
	network, err := n.newFormerNetwork(owner)
	if err != nil {
		return nil, nil, err
	}
	forwarder := forward.New(forward.Options{Store: n.store.Reader, Network: network, Clock: n.clock, Logger: n.logger})
	ctx, cancel := context.WithCancel(ctx)
	var running sync.WaitGroup
	running.Go(func() { forwarder.Run(ctx) })
	return forwarder, func() { cancel(); running.Wait() }, nil
}
