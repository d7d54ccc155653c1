package consensus

import (
	"slices"
	"time"
)

// In a cascade, a follower passes each batch on to one other. With voters placed 2+2+1 that
// halves what the writer sends, but a failed follower then delays the one after it until the
// writer notices. So the caller enables it only at high rates; see journal/wire-bytes.md.
const (
	// A follower loses its target after cascadeStallTimeout without progress, or maxCascadeLag bytes behind the watermark.
	cascadeStallTimeout = 60 * time.Millisecond
	maxCascadeLag       = 4 << 20
	// cascadeRetryDelay follows a retransmission, whose cause may be the path between two followers.
	cascadeRetryDelay = 10 * time.Second
)

// recipient is a follower that the writer can ship to.
type recipient struct {
	*peer
	*followerProgress
}

// SetCascading enables or ends cascades. Every voter must have format version 2. w may be nil.
func (w *Writer) SetCascading(isCascading bool) {
	if w != nil {
		w.isCascading = isCascading
	}
}

// updateCascades sets the cascadeTarget of each recipient. A pair stays together for as long as it works.
func (w *Writer) updateCascades(recipients []recipient) {
	for _, source := range w.followers {
		if source.cascadeTarget == "" {
			continue
		}
		target, isReady := findRecipient(recipients, source.cascadeTarget)
		hasFailed := !w.canCascade(source) || !slices.ContainsFunc(recipients, func(r recipient) bool { return r.followerProgress == source })
		if isReady && hasFailed {
			target.sent = target.matched
		}
		if hasFailed || !isReady || !w.isCascading || w.now < target.directUntil {
			source.cascadeTarget = ""
		}
	}
	if !w.isCascading {
		return
	}
	isUnpaired := func(r recipient) bool {
		return r.cascadeTarget == "" && !slices.ContainsFunc(recipients, func(other recipient) bool { return other.cascadeTarget == r.name })
	}
	for _, source := range recipients {
		for _, target := range recipients {
			if source != target && isUnpaired(source) && isUnpaired(target) && w.now >= target.directUntil &&
				source.matched >= target.matched && w.canCascade(source.followerProgress) && w.isOnPath(source, target, recipients) {
				source.cascadeTarget = target.name
			}
		}
	}
}

func (w *Writer) canCascade(source *followerProgress) bool {
	return source.matched >= w.log.base.Index && !source.isStalled(&w.log, w.now, cascadeStallTimeout) && w.now >= source.directUntil &&
		w.log.getSize(min(source.matched, w.log.watermark.Index), w.log.watermark.Index) < maxCascadeLag
}

// isOnPath reports whether a batch reaches target through source with one hop between regions, as it does directly.
// The writer's neighbor serves a voter that is alone in its region.
func (w *Writer) isOnPath(source, target recipient, recipients []recipient) bool {
	sourceRegion, targetRegion := w.peers.getRegion(source.name), w.peers.getRegion(target.name)
	return sourceRegion == targetRegion || sourceRegion == w.peers.getRegion(w.self.name) &&
		!slices.ContainsFunc(recipients, func(other recipient) bool { return other != target && w.peers.getRegion(other.name) == targetRegion })
}

func findRecipient(recipients []recipient, name string) (r recipient, found bool) {
	if index := slices.IndexFunc(recipients, func(r recipient) bool { return r.name == name }); index >= 0 {
		return recipients[index], true
	}
	return r, false
}

// cascadeAppend passes message on if the writer asks for that. It need not wait for
// this voter's disk: the recipient could have had the same message from the writer.
func (s *baseState) cascadeAppend(message *Append) {
	if target := s.peers.findPeer(message.CascadeTo); target != nil && target != s.self && s.peers.isMember(target) {
		s.sendMessage(target.name, target.address, &Append{Epoch: message.Epoch, Batch: message.Batch})
	}
}
