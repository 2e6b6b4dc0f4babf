package proof

import (
	"crypto/ed25519"
	"encoding/hex"
	"fmt"
	"slices"
	"strings"
)

// Possession is a key's own signature for one use.
type Possession [64]byte

// Use is an encoded KeyUse.
type Use []byte

// ForSigning is the use of an operator's, a governor's or a recovery key.
var ForSigning = Use{0}

// ForNode is the use of a member's next node key.
func ForNode(member uint32) Use { return le.AppendUint32(Use{1}, member) }

// ForObserver is the use of the node key of a member's observer.
func ForObserver(member uint32) Use { return le.AppendUint32(Use{2}, member) }

// ForApplicant is the use of the node key of a bank that is to be admitted.
func ForApplicant(operator Key) Use { return append(Use{3}, operator[:]...) }

// Prove makes the proof of possession of the signer's key.
func (s Signer) Prove(use Use) Possession {
	return Possession(ed25519.Sign(s.Key, frame(Hash{}, "possession", slices.Concat(s.Key[32:], []byte(use)))))
}

// Proves says whether it is the key's, for that use.
func (p Possession) Proves(key Key, use Use) bool {
	return ed25519.Verify(key[:], frame(Hash{}, "possession", slices.Concat(key[:], []byte(use))), p[:])
}

// Token gives a credential's token for one endpoint, whose audience is its host:port. See "Getting in" of docs/reference/api.md.
func Token(credential, audience string) (string, error) {
	seed, err := hex.DecodeString(strings.TrimPrefix(strings.TrimSpace(credential), "epochal-credential-"))
	if err != nil || len(seed) != ed25519.SeedSize {
		return "", ErrMalformed
	}
	key := ed25519.NewKeyFromSeed(seed)
	return fmt.Sprintf("epochal-token-%x-%x", []byte(key[32:]), ed25519.Sign(key, frame(Hash{}, "token", []byte(audience)))), nil
}
