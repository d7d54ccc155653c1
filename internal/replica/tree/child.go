package tree

import (
	"slices"
	"time"

	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// staleLinkTimeout is how long a parent or backup parent may be stale. It usually repairs its own upstream sooner.
const staleLinkTimeout = 700 * time.Millisecond

// reconcileChild maintains the links of a replica that is not a relay. An orphan keeps its backup parent.
func (s *Selector) reconcileChild() {
	s.closeLinks(func(l *link) bool { return l.role == roleVoter || l.role == roleOtherRelay })
	s.applyPullSuspension()
	parent := s.primary
	if parent == nil {
		return
	}
	s.followPrimary()
	if !s.local.IsLive || !parent.IsLive() || !IsRooted(parent.NodeStatus) {
		return
	}
	s.reconcileBackup()
	// A relay receives the journal two or three times, which does not fit on a link that a copy of values fills.
	if IsRelay(parent.NodeStatus) && s.local.IsComplete && s.isFit() && s.local.Now >= s.discovery.nextPromotionAt {
		s.requestPromotion(parent.Relays, RelayCount, func(relay *peerpb.Peer) bool { return s.refreshContact(relay).isUnusable() })
	}
}

// applyPullSuspension ends or restores the subscription to the backup parent. The link stays, as a source of reports.
func (s *Selector) applyPullSuspension() {
	isSuspended := s.arePullsSuspended()
	for _, backup := range s.listLinks(roleBackup) {
		if isSuspended {
			s.setMode(backup, modeNone)
		} else if backup.isSuspended {
			s.setMode(backup, ModeAnnounce)
		}
		backup.isSuspended = isSuspended
	}
}

func (s *Selector) reconcileBackup() {
	index := slices.IndexFunc(s.links, func(l *link) bool { return l.role == roleBackup })
	if index >= 0 {
		backup := s.links[index]
		if !backup.isEstablished() {
			return
		}
		// Moves can leave many replicas with one backup parent. A relay's children have no other, so the rest make room.
		isNearCapacity := backup.GetBackupChildCount() > maxBackupChildren-MaxChildren && len(s.primary.Path) > 1
		if !isNearCapacity && s.isIndependent(backup.NodeStatus) && s.local.Now-max(backup.liveAt, s.health.staleAt) <= staleLinkTimeout {
			if !backup.isSuspended {
				s.setMode(backup, ModeAnnounce)
			}
			return
		}
		s.closeLink(backup)
	}
	if peer := s.selectBackup(); peer != nil {
		s.setLinks(roleBackup, []*peerpb.Peer{peer})
	}
}

// isIndependent reports whether the node would still deliver if this replica's parent failed.
func (s *Selector) isIndependent(status *peerpb.NodeStatus) bool {
	return canFeed(status) && !isInSubtree(status, s.primary.peer.Address) && !isInSubtree(status, s.self.Address)
}

// selectBackup returns the least loaded of the grandparent and the parent's siblings, or nil while none is known to qualify.
// A failure further up delays them as much as the parent, so that only the failed node's own children pull.
func (s *Selector) selectBackup() *peerpb.Peer {
	peers := s.primary.Relays
	if path := s.primary.Path; len(path) > 1 {
		grandparent := path[len(path)-1]
		peers = append([]*peerpb.Peer{grandparent}, s.refreshContact(grandparent).status.GetChildren()...)
	}
	var best *peerpb.NodeStatus
	var isAwaited bool
	for _, peer := range peers {
		c := s.refreshContact(peer)
		isAwaited = isAwaited || s.local.Now < c.awaitedUntil
		status := c.status
		if !c.isCurrent || !s.isIndependent(status) || s.local.Now < c.reattachAt {
			continue
		}
		if best == nil || status.GetBackupChildCount() < best.GetBackupChildCount() {
			best = status
		}
	}
	if isAwaited {
		return nil
	}
	return best.GetPeer()
}
