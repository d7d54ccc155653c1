package main

func init() { mutations = append(mutations, reportDatagramMutations...) }

var reportDatagramMutations = []mutation{
	{"report datagrams: deliver on a closed connection",
		[]edit{{"transport/datagram/conn_io.go", "c.messageHandler != nil && !c.isClosed", "c.messageHandler != nil"}},
		"transport/datagram.TestMessagesArriveOnlyUntilTheReceiverCloses"},
	{"report datagrams: send to a peer that has not asked",
		[]edit{{"transport/messages.go", "len(header.Get(messagesMetadataKey)) == 0", "len(header) == 0"}},
		"voter.TestPeerThatHasNotAskedForDatagramsGetsNone"},
	{"report datagrams: skip the checks of the stream",
		[]edit{{"voter/report_datagrams.go", "report.source.decode(&decoded)", "decodeReport(&decoded)"}},
		"voter.TestInboxKeepsOnlyTheLatestReportThatItsStreamAccepts"},
	{"report datagrams: leave the stream silent under load",
		[]edit{{"voter/report_datagrams.go", " || now >= s.streamTime+maxStreamPause", ""}},
		"voter.TestStreamCarriesRareReportsChangesOfStateAndAShareOfTheOthers"},
	{"event loop: wait for a busy session",
		[]edit{{"transport/datagram/inbox.go", "c.mutex.TryLock()", "func() bool { c.mutex.Lock(); return true }()"}},
		"transport/datagram.TestLargePushDelaysNoReport"},
}
