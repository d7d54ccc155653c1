package rpc

import (
	"context"

	"google.golang.org/grpc"
	"google.golang.org/grpc/mem"
	"google.golang.org/grpc/metadata"
)

// A caller that sends the metadata chunksKey gets each large response as several messages, so that it can tell a
// slow link from a silent node. Such a chunk starts with a marker, with which no protobuf encoding starts.
const (
	chunksKey = "response-chunks"
	// maxChunkSize exceeds the usual batch of gets, since each chunk costs a handoff to gRPC's writing goroutine.
	maxChunkSize = 256 << 10
	// continuedMarker starts every chunk but the last. By itself it is a heartbeat.
	continuedMarker = 0
	finalMarker     = 1
)

var continuedPrefix, finalPrefix mem.Buffer = mem.SliceBuffer{continuedMarker}, mem.SliceBuffer{finalMarker}

// RequestChunks returns the context for a stream that is read with ReceiveChunks.
func RequestChunks(ctx context.Context) context.Context {
	return metadata.AppendToOutgoingContext(ctx, chunksKey, "true")
}

func areChunksRequested(ctx context.Context) bool {
	return len(metadata.ValueFromIncomingContext(ctx, chunksKey)) > 0
}

// ReceiveChunks receives one response into message. It calls onProgress for each heartbeat, and each chunk but the last.
func ReceiveChunks(stream grpc.ClientStream, message any, onProgress func()) error {
	assembler := chunkAssembler{message: message}
	defer func() { assembler.received.Free() }()
	for {
		if err := stream.RecvMsg(&assembler); err != nil || assembler.isComplete {
			return err
		}
		onProgress()
	}
}

// chunkAssembler takes the place of its message in the codec.
type chunkAssembler struct {
	message    any
	received   mem.BufferSlice
	isComplete bool
}

func (a *chunkAssembler) addChunk(data mem.BufferSlice) error {
	var marker [1]byte
	if data.CopyTo(marker[:]) == 1 && marker[0] <= finalMarker {
		a.received = appendRange(a.received, data, len(marker), data.Len())
		if marker[0] == continuedMarker {
			return nil
		}
		data = a.received
	}
	a.isComplete = true
	return sharedCodec.Unmarshal(data, a.message)
}

// splitResponses is the stream interceptor that sends chunks.
func splitResponses(server any, stream grpc.ServerStream, _ *grpc.StreamServerInfo, handler grpc.StreamHandler) error {
	if areChunksRequested(stream.Context()) {
		stream = chunkedStream{stream}
	}
	return handler(server, stream)
}

type chunkedStream struct{ grpc.ServerStream }

func (s chunkedStream) SendMsg(message any) error {
	encoding, err := EncodeMessage(message)
	if err != nil {
		return err
	}
	size := encoding.Len()
	if size <= maxChunkSize {
		return s.ServerStream.SendMsg(EncodedMessage(encoding))
	}
	// Every chunk takes its references first, so that each buffer is freed as soon as it is sent.
	var chunks []mem.BufferSlice
	for offset := 0; offset < size; offset += maxChunkSize {
		chunks = append(chunks, appendRange(mem.BufferSlice{continuedPrefix}, encoding, offset, offset+maxChunkSize))
	}
	chunks[len(chunks)-1][0] = finalPrefix
	encoding.Free()
	for _, chunk := range chunks {
		if err == nil {
			err = s.ServerStream.SendMsg(EncodedMessage(chunk))
		} else {
			chunk.Free()
		}
	}
	return err
}

// appendRange appends references to the bytes of source from offset start up to offset end.
func appendRange(target, source mem.BufferSlice, start, end int) mem.BufferSlice {
	for _, buffer := range source {
		size := buffer.Len()
		if start < size && end > 0 {
			buffer.Ref()
			target = append(target, &bufferRange{Buffer: buffer, start: max(start, 0), end: min(end, size)})
		}
		start, end = start-size, end-size
	}
	return target
}

// bufferRange is a part of a buffer. It does not read the buffer until it is read itself, so a lazy buffer stays lazy.
type bufferRange struct {
	mem.Buffer
	start, end int
}

func (r *bufferRange) Len() int             { return r.end - r.start }
func (r *bufferRange) ReadOnlyData() []byte { return r.Buffer.ReadOnlyData()[r.start:r.end] }
