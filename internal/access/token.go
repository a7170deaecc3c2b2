// Package access applies the cluster's list of readers' keys in one server: who is let in, and which lookups are within a floor or over a cap.
package access

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"strings"

	"github.com/hushdex/hushdex/internal/index"
)

// NewToken returns a token with 256 random bits.
func NewToken() string { return index.TokenPrefix + rand.Text()[:26] + rand.Text()[:26] }

// Hash returns what servers keep of a token.
func Hash(token string) index.TokenHash { return sha256.Sum256([]byte(token)) }

// tokenIn returns the reader's token in an Authorization header, or "". Any other kind may be meant for a proxy.
func tokenIn(authorization string) string {
	scheme, token, _ := strings.Cut(authorization, " ")
	if token = strings.TrimSpace(token); !strings.EqualFold(scheme, "Bearer") || !strings.HasPrefix(token, index.TokenPrefix) {
		return ""
	}
	return token
}

// HasToken reports whether an Authorization header has a reader's token.
func HasToken(authorization string) bool { return tokenIn(authorization) != "" }

// These say why a request is turned away. Their texts are for the reader.
var (
	ErrNoKey      = errors.New("this index answers only readers with a key, which its operator gives")
	ErrUnknownKey = errors.New("this index does not know the reader's key, which may have been revoked")
)

// Challenge is the WWW-Authenticate header of a request that is turned away.
const Challenge = `Bearer realm="hushdex"`
