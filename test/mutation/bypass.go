package main

func init() { mutations = append(mutations, bypassMutations...) }

var bypassMutations = []mutation{
	{"bypass: write inside a frame of gRPC",
		[]edit{{"transport/bypass/conn.go", "for !c.canWriteFrame() {", "for false {"}},
		"transport/bypass.TestBypassFrameWaitsForTheEndOfAFrameOfGRPC"},
	{"bypass: accept a message of any size",
		[]edit{{"transport/bypass/receive.go", "len(r.message) > r.maxMessageSize", "len(r.message) < 0"}},
		"transport/bypass.TestOversizedMessageEndsItsStreamAndTheConnectionServesTheNext"},
	{"bypass: serve a client's method",
		[]edit{{"transport/bypass/send.go", "strings.HasPrefix(info.FullMethod, peerMethodPrefix)", "info != nil"}},
		"transport/bypass.TestMethodForClientsIgnoresTheRequestForBypassFrames"},
}
