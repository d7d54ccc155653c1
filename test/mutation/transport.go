package main

func init() { mutations = append(mutations, transportMutations...) }

// transportMutations removes each rule that keeps a stream between regions whole, or moving.
var transportMutations = []mutation{
	{
		"transport: end a lookup with its dial",
		[]edit{{"transport/rpc/host_cache.go", "context.WithoutCancel(ctx)", "ctx"}},
		"transport/rpc.TestLookupThatOutlastsItsDialServesTheNextDial",
	},
	{
		"transport: date a voter's outage from its last batch although its reports are lost",
		[]edit{{"replica/liveness/tracker.go", "min(t.silentAt-SilenceTimeout, faultTime)", "t.silentAt-SilenceTimeout"}},
		"replica/liveness.TestOutageIsDatedFromTheStartOfItsFault",
	},
	{
		"transport: take a failover for the loss of this voter's reports",
		[]edit{{"voter/consensus/freshness.go", " || contact.watermarkTimestamp-contact.echoTimestamp < lostEchoTimeout", ""}},
		"voter/consensus.TestOnlyLostReportsDateAnOutageBeforeTheLastBatch",
	},
	{
		"transport: learn of a failover only from its batch",
		[]edit{{"replica/liveness/monitor.go", ", Failover: m.latest.Failover}", "}"}},
		"replica/liveness.TestReportedFailoverPrecedesTheBacklog",
	},
	{
		"watch: send no heartbeat before the silence timeout",
		[]edit{{"serving/service/watch.go", "earlyHeartbeat = time.After(delay)", ""}},
		"serving/native.TestWatchOfANodeWithAnOldProofGetsAShortTimeoutAndEarlyHeartbeats",
	},
	{
		"transport: send no ping after a GOAWAY",
		[]edit{{"serving/server/connection.go", "go c.closeWhenSilent()", ""}},
		"serving/server.TestDrainingConnectionLastsOnlyWhileItAnswersPings",
	},
	{
		"transport: report a truncated stream as a clean end",
		[]edit{{"transport/datagram/frames.go", "return io.ErrUnexpectedEOF", "return io.EOF"}},
		"transport/datagram.TestOnlyAWholeStreamEndsWithEOF",
	},
	{
		"transport: stay on a blocked port",
		[]edit{{"transport/datagram/endpoint.go", "(held.portIndex + 1) % ephemeralPortCount", "held.portIndex"}},
		"transport/datagram.TestDialerLeavesAPortThatIsBlockedInEitherDirection",
	},
	{
		"transport: keep answering the dialer's old port",
		[]edit{{"transport/datagram/session/session.go", "!s.UsesUDP() || p.kind == kindProbe", "!s.UsesUDP()"}},
		"transport/datagram.TestDialerLeavesAPortThatIsBlockedInEitherDirection",
	},
	{
		"transport: accept a stripe without the session's token",
		[]edit{{"transport/datagram/stripes.go", "subtle.ConstantTimeCompare(received[:], expected[:]) == 0", "subtle.ConstantTimeCompare(received[:], expected[:]) == 2"}},
		"transport/datagram.TestStripeWithoutTheSessionsTokenIsRefused",
	},
	{
		"transport: forget the segments of a stripe that has failed",
		[]edit{{"transport/datagram/session/frames.go", "s.sender.forgetFrames()", ""}},
		"transport/datagram/session.TestStripesThatFailLoseNothing",
	},
	{
		"transport: stay on throttled UDP",
		[]edit{{"transport/datagram/session/carrier.go", "s.usesUDP && status.IsThrottled &&", "false &&"}},
		"transport/datagram/session.TestTCPCarriesTheStreamWhileUDPIsThrottled",
	},
	{
		"transport: let an idle session start on throttled UDP",
		[]edit{{"transport/datagram/session/output.go", "s.followPathStatus(now)", ""}},
		"transport/datagram/session.TestIdleSessionSendsAtOnceOnAPathThatAnotherHasFoundThrottled",
	},
	{
		"transport: keep the segments of a silent stripe",
		[]edit{{"transport/datagram/frames.go", "if role == session.Stripe {", "if false {"}},
		"testing/packetnet.TestDatagramSessionResendsWhatSilentStripesHold",
	},
}
