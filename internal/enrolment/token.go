// Package enrolment is a node's side of joining a network with a token, and of leaving it.
package enrolment

import (
	"crypto/rand"
	"encoding/base64"
	"encoding/json"
	"errors"
	"strings"

	"github.com/tombola-live/tombola/internal/identity"
	"github.com/tombola-live/tombola/proof"
)

// prefix lets people and scanners of secrets tell what a token is.
const prefix = "tombola-enrol-"

const secretBytes = 32

// A Token is all that a new machine needs: a secret, and the network file.
type Token struct {
	Secret  []byte
	Network identity.Network
}

// NewToken makes a secret. The ledger must then be given its hash.
func NewToken(network *identity.Network) Token {
	t := Token{make([]byte, secretBytes), *network}
	rand.Read(t.Secret)
	return t
}

// Hash is what the ledger keeps of the secret.
func (t Token) Hash() []byte { return new(proof.Sum(t.Secret))[:] }

// Text is one word, which needs no quotes in a shell or in YAML.
func (t Token) Text() string {
	network, _ := json.Marshal(t.Network) // It has only text and numbers.
	return prefix + base64.RawURLEncoding.EncodeToString(append(t.Secret[:secretBytes:secretBytes], network...))
}

// ParseToken ignores white space, which mail and secrets' files add.
func ParseToken(text string) (t Token, _ error) {
	encoded, found := strings.CutPrefix(strings.Join(strings.Fields(strings.TrimPrefix(text, "\ufeff")), ""), prefix)
	if !found {
		return t, errors.New("an enrolment token begins with " + prefix + "; make one with `tombola enrolment create`")
	}
	data, err := base64.RawURLEncoding.DecodeString(encoded)
	if err != nil || len(data) < secretBytes || json.Unmarshal(data[secretBytes:], &t.Network) != nil || t.Network.Key.Weak() {
		return t, errors.New("the enrolment token is cut short or damaged; copy all of it again")
	}
	t.Secret = data[:secretBytes]
	return t, nil
}
