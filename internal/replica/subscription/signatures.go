package subscription

import (
	"crypto/ed25519"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/dosmark/tidemark/internal/model/signing"
	"github.com/dosmark/tidemark/internal/transport/peerpb"
)

// maxSignatureCount is 4 s of the peak load, so that a replica that needs a voter for every signature still catches up.
const maxSignatureCount = 2048

// keySlots holds the keys that a stream has carried, on either end, so that it carries each one only once.
type keySlots struct {
	keys     [16]*signing.Key
	nextSlot int
}

func (k *keySlots) encodeSignature(signature *signing.Signature) *peerpb.BatchSignature {
	if signature == nil {
		return &peerpb.BatchSignature{}
	}
	key, encoded := signature.Key, &peerpb.BatchSignature{Data: signature.Data[:]}
	slot := slices.Index(k.keys[:], key)
	if slot < 0 {
		slot, k.nextSlot = k.nextSlot, (k.nextSlot+1)%len(k.keys)
		k.keys[slot], encoded.Key = key, &peerpb.SigningKey{PublicKey: key.PublicKey, Chain: key.Chain, Endorsement: key.Endorsement}
	}
	encoded.KeySlot = uint32(slot)
	return encoded
}

// decodeSignature returns nil for a signature that is absent or malformed. The batch then needs one from a voter.
func (k *keySlots) decodeSignature(encoded *peerpb.BatchSignature, newCheck signing.ChainChecker) *signing.Signature {
	if encoded.KeySlot >= uint32(len(k.keys)) || len(encoded.Data) != ed25519.SignatureSize {
		return nil
	}
	if key := encoded.Key; key != nil {
		k.keys[encoded.KeySlot], _ = signing.ParseKey(key.PublicKey, key.Chain, key.Endorsement, newCheck)
	}
	if k.keys[encoded.KeySlot] == nil {
		return nil
	}
	return &signing.Signature{Key: k.keys[encoded.KeySlot], Data: [ed25519.SignatureSize]byte(encoded.Data)}
}

// getSignature returns nil if the node has no signature of the batch at index.
func (s *Server) getSignature(index uint64) (*signing.Signature, error) {
	switch proof := s.Reader.GetProof(index); {
	case proof == nil:
		return nil, nil //nolint:nilnil // The subscriber asks a voter.
	case s.Signer == nil:
		return proof.Signature.Load(), nil
	default:
		return s.Signer.SignProof(proof)
	}
}

// sendSigned adds the signatures to group, unless the node has none of them, and sends it.
func (s *Server) sendSigned(group *peerpb.BatchGroup, keys *keySlots, send func(*peerpb.BatchGroup) error) error {
	for offset := range group.Batches {
		signature, err := s.getSignature(group.AfterIndex + 1 + uint64(offset))
		if err != nil {
			return err
		}
		for signature != nil && len(group.Signatures) < offset {
			group.Signatures = append(group.Signatures, keys.encodeSignature(nil))
		}
		if signature != nil {
			group.Signatures = append(group.Signatures, keys.encodeSignature(signature))
		}
	}
	return send(group)
}

// ListSignatures returns those from firstIndex on, which must not be after the head.
func (s *Server) ListSignatures(firstIndex uint64) (*peerpb.SignBatchesResponse, error) {
	var keys keySlots
	response := new(peerpb.SignBatchesResponse)
	for offset := range uint64(maxSignatureCount) {
		signature, err := s.getSignature(firstIndex + offset)
		if err != nil {
			return nil, err
		}
		if signature == nil {
			break
		}
		response.Signatures = append(response.Signatures, keys.encodeSignature(signature))
	}
	if len(response.Signatures) == 0 {
		return nil, status.Errorf(codes.OutOfRange, "this node no longer has batch %d", firstIndex)
	}
	return response, nil
}
