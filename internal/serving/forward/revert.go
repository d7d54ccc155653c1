package forward

// restartAfterRevert continues under a new id, because the writer remembers sequence numbers that this
// session has forgotten. Any pending request may have been sent after the snapshot, so each is unknown.
func (s *Session) restartAfterRevert(id uint64) {
	s.id = id
	s.visitRequests(func(pending *pendingRequest) {
		pending.isSent = true
		s.abandonRequest(pending, ErrResultMissed)
	})
}
