package config

import (
	"crypto/ed25519"
	"fmt"
)

// possessionPrefix precedes the text form of the signer's public key in the message of a PossessionProof.
const possessionPrefix = "pathmesh successor v1\n"

// PossessionProof shows that someone holds the private key of PublicKey, and accepts that it succeeds the key that signs the edit.
type PossessionProof struct {
	PublicKey PublicKey `json:"public_key"`
	Signature []byte    `json:"signature"`
}

// ProvePossession returns the proof that lets an edit that signer signs give up that key in favor of successor.
func ProvePossession(successor PrivateKey, signer PublicKey) *PossessionProof {
	return &PossessionProof{
		PublicKey: successor.Public(),
		Signature: ed25519.Sign(successor.SigningKey(), formatPossessionMessage(signer)),
	}
}

func formatPossessionMessage(signer PublicKey) []byte {
	return []byte(possessionPrefix + signer.String())
}

// CheckOperatorRemains returns an error unless next, the result of edit on c, has a key that may edit and is known to work:
// the one that signed edit, or one whose possession edit proves. It accepts the preview of an edit that has no operator.
func (c *Config) CheckOperatorRemains(edit *Edit, next *Config) error {
	index := c.findOperator(edit.Operator)
	if index < 0 {
		return nil
	}
	mayEdit := func(key PublicKey) bool {
		operator, err := next.FindOperator(key)
		return err == nil && !operator.ReadOnly
	}
	switch signer, proof := c.operators[index].PublicKey, edit.Successor; {
	case mayEdit(signer):
		return nil
	case proof == nil:
		return fmt.Errorf("the edit gives up the key of operator %q that signs it, and no remaining key is known to work; "+
			"sign it with another operator's key, or give the private key of a remaining one with --successor-key", edit.Operator)
	case !mayEdit(proof.PublicKey):
		return fmt.Errorf("the successor key %v belongs to no operator who may edit afterwards", proof.PublicKey)
	case !proof.PublicKey.Verify(formatPossessionMessage(signer), proof.Signature):
		return fmt.Errorf("the signature does not prove possession of the successor key %v", proof.PublicKey)
	}
	return nil
}
