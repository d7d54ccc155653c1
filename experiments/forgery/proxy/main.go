// Command proxy is a mock of a faulty replica. It has a replica's certificate, forwards every call to a real
// replica that advertises the proxy's address, and alters the responses as its mode file says.
//
// The mode file holds these words, and is read again for each response:
//
//	batch      replace the genuine value of batchtest.NewCollidingValues in batches and deltas
//	value      replace it in the responses of ReadValues
//	snapshot   replace its SHA-256 hash in snapshots
//	strip      remove all signatures
//	resign     sign each batch with the proxy's certificate
//	withhold   send no batch of format version 5
//	inject     with withhold, send an unsigned batch of format version 4 in place of the first withheld one
package main

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"flag"
	"io"
	"log"
	"net"
	"os"
	"path"
	"slices"
	"strings"
	"time"

	"github.com/zeebo/xxh3"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"

	clientcredentials "github.com/dosmark/tidemark/client/credentials"
	"github.com/dosmark/tidemark/internal/model/batch"
	"github.com/dosmark/tidemark/internal/model/batch/batchtest"
	"github.com/dosmark/tidemark/internal/model/compression"
	"github.com/dosmark/tidemark/internal/model/kv"
	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

const (
	valueSize = 4096
	// The colliding values differ only in their first differingSize bytes.
	differingSize  = 72
	maxMessageSize = 64 << 20
	pollInterval   = 5 * time.Millisecond

	// These are from the layout of a batch.
	batchSizeOffset, versionOffset = 16, 20
	packedVersion                  = 1<<31 | 1
	chunkSizeOffset                = 8
)

var genuineValue, forgedValue = batchtest.NewCollidingValues(valueSize)

// rawCodec passes a message on as a *[]byte.
type rawCodec struct{}

func (rawCodec) Name() string { return "proto" }

func (rawCodec) Marshal(message any) ([]byte, error) { return *message.(*[]byte), nil }

func (rawCodec) Unmarshal(data []byte, message any) error {
	*message.(*[]byte) = bytes.Clone(data)
	return nil
}

type proxy struct {
	upstream *grpc.ClientConn
	modePath string
	signer   *signing.Signer
}

func main() {
	listenAddress := flag.String("listen", "", "the address that the real replica advertises")
	upstreamAddress := flag.String("upstream", "", "the address on which the real replica listens")
	caPath, certificatePath, keyPath := flag.String("ca", "", "CA file"), flag.String("cert", "", "a replica's certificate"), flag.String("key", "", "its key")
	modePath := flag.String("mode-file", "", "the file that selects the alterations")
	printsValue := flag.Bool("print-value", false, "write the genuine value to standard output, and exit")
	flag.Parse()
	log.SetFlags(log.Lmicroseconds)
	if *printsValue {
		_, err := os.Stdout.Write(genuineValue)
		exitOnError(err)
		return
	}
	certificate, err := tls.LoadX509KeyPair(*certificatePath, *keyPath)
	exitOnError(err)
	clientConfig, err := clientcredentials.LoadFiles(*caPath, *certificatePath, *keyPath)
	exitOnError(err)
	upstream, err := grpc.NewClient(*upstreamAddress, grpc.WithTransportCredentials(credentials.NewTLS(clientConfig)),
		grpc.WithDefaultCallOptions(grpc.ForceCodec(rawCodec{}), grpc.MaxCallRecvMsgSize(maxMessageSize), grpc.WaitForReady(true)))
	exitOnError(err)
	p := &proxy{upstream: upstream, modePath: *modePath, signer: &signing.Signer{GetCertificate: func() *tls.Certificate { return &certificate }}}
	listener, err := net.Listen("tcp", *listenAddress)
	exitOnError(err)
	exitOnError(grpc.NewServer(
		grpc.Creds(credentials.NewServerTLSFromCert(&certificate)), grpc.ForceServerCodec(rawCodec{}), grpc.UnknownServiceHandler(p.forwardCall),
		grpc.KeepaliveEnforcementPolicy(keepalive.EnforcementPolicy{MinTime: time.Millisecond, PermitWithoutStream: true}),
	).Serve(listener))
}

func exitOnError(err error) {
	if err != nil {
		log.Fatal(err)
	}
}

func (p *proxy) hasMode(mode string) bool {
	content, _ := os.ReadFile(p.modePath) // Without the file, nothing is altered.
	return slices.Contains(strings.Fields(string(content)), mode)
}

func (p *proxy) forwardCall(_ any, caller grpc.ServerStream) error {
	method, _ := grpc.MethodFromServerStream(caller)
	headers, _ := metadata.FromIncomingContext(caller.Context())
	headers.Delete("tidemark-bypass") // The responses must come through gRPC.
	ctx := metadata.NewOutgoingContext(caller.Context(), headers)
	callee, err := p.upstream.NewStream(ctx, &grpc.StreamDesc{ServerStreams: true, ClientStreams: true}, method)
	if err != nil {
		return err
	}
	go func() {
		for request := []byte(nil); caller.RecvMsg(&request) == nil; {
			if callee.SendMsg(&request) != nil {
				break
			}
		}
		_ = callee.CloseSend() // RecvMsg reports any failure of the stream.
	}()
	var previous batch.Batch
	for {
		var response []byte
		if err := callee.RecvMsg(&response); errors.Is(err, io.EOF) {
			return nil
		} else if err != nil {
			return err
		}
		switch path.Base(method) {
		case "Subscribe", "SubscribeBackup":
			response, err = p.alterBatchGroup(ctx, response, &previous)
		case "ReadValues":
			response = p.alterValues(response)
		case "ReadSnapshot":
			response, err = p.alterChunk(response)
		}
		if err == nil {
			err = caller.SendMsg(&response)
		}
		if err != nil {
			return err
		}
	}
}

func (p *proxy) alterValues(response []byte) []byte {
	if !p.hasMode("value") || !bytes.Contains(response, genuineValue) {
		return response
	}
	log.Print("altered a value")
	return bytes.ReplaceAll(response, genuineValue, forgedValue)
}

func (p *proxy) alterChunk(response []byte) ([]byte, error) {
	var chunk peerpb.SnapshotChunk
	if err := chunk.UnmarshalVT(response); err != nil {
		return nil, err
	}
	genuineHash, forgedHash := kv.ComputeSecureHash(genuineValue), kv.ComputeSecureHash(forgedValue)
	if p.hasMode("snapshot") && bytes.Contains(chunk.Data, genuineHash[:]) {
		log.Print("altered a snapshot")
		chunk.Data = bytes.ReplaceAll(chunk.Data, genuineHash[:], forgedHash[:])
		binary.LittleEndian.PutUint64(chunk.Data, xxh3.Hash(chunk.Data[chunkSizeOffset:]))
	}
	return chunk.MarshalVT()
}

// alterBatchGroup keeps the stream's latest batch in previous, unless that has deltas.
func (p *proxy) alterBatchGroup(ctx context.Context, response []byte, previous *batch.Batch) ([]byte, error) {
	var group peerpb.BatchGroup
	if err := group.UnmarshalVT(response); err != nil {
		return nil, err
	}
	for i, packed := range group.Batches {
		data, err := decompressBatch(packed)
		if err != nil {
			return nil, err
		}
		if p.hasMode("batch") && bytes.Contains(data, genuineValue[:differingSize]) {
			log.Printf("altered a batch, has_deltas=%t", !bytes.Contains(data, genuineValue))
			data = bytes.ReplaceAll(data, genuineValue[:differingSize], forgedValue[:differingSize])
			checksum := xxh3.Hash128(data[batchSizeOffset:]).Bytes()
			copy(data, checksum[:])
			group.Batches[i] = data
		}
		for data[versionOffset] >= batch.FormatVersion5 && p.hasMode("withhold") && ctx.Err() == nil {
			if p.hasMode("inject") && previous.GetBytes() != nil {
				log.Printf("injected batch %d", previous.GetIndex()+1)
				group.Batches, group.Signatures = append(group.Batches[:i], buildUnsavedBatch(*previous).GetBytes()), nil
				*previous = batch.Batch{}
				return group.MarshalVT()
			}
			time.Sleep(pollInterval)
		}
		*previous, _ = batch.Parse(data)
		if p.hasMode("resign") && previous.GetBytes() != nil && i < len(group.Signatures) {
			if group.Signatures[i], err = p.signBatch(*previous); err != nil {
				return nil, err
			}
		}
	}
	if p.hasMode("strip") {
		group.Signatures = nil
	}
	return group.MarshalVT()
}

func (p *proxy) signBatch(b batch.Batch) (*peerpb.BatchSignature, error) {
	signature, err := p.signer.SignProof(&signing.Proof{Hash: b.GetSecureHash()})
	if err != nil {
		return nil, err
	}
	key := signature.Key
	return &peerpb.BatchSignature{Data: signature.Data[:], Key: &peerpb.SigningKey{PublicKey: key.PublicKey, Chain: key.Chain, Endorsement: key.Endorsement}}, nil
}

// buildUnsavedBatch returns a successor of previous that creates the key "injected".
func buildUnsavedBatch(previous batch.Batch) batch.Batch {
	position, cluster := previous.GetPosition(), batch.Cluster{FormatVersion: batch.FormatVersion4, Uptime: previous.GetUptime()}
	journal := batchtest.Journal{Builder: cluster.NewBuilder(previous.GetClusterID(), position, position.Epoch), Records: map[string]kv.Record{}}
	return journal.BuildBatch(batchtest.Write{Key: "injected", Value: []byte("no voter has saved this")})
}

func decompressBatch(packed []byte) ([]byte, error) {
	if binary.LittleEndian.Uint32(packed[versionOffset:]) != packedVersion {
		return packed, nil
	}
	return compression.DecompressMessage(nil, packed[batch.HeaderSize:], batch.MaxSize)
}
