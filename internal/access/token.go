// Package access applies the cluster's list of readers' keys in one server: who is let in, and which lookups are within a floor or over a cap.
package access

import (
	"crypto/rand"
	"crypto/sha256"
	"errors"
	"regexp"
	"strings"

	"github.com/hushdex/hushdex/internal/index"
)

// TokenVariable is where commands take a reader's token from. A flag would show it in the list of processes.
const TokenVariable = "HUSHDEX_TOKEN"

// tokenPrefix tells a reader's token from one that is meant for a proxy or for /metrics.
const tokenPrefix = "hdxr_"

var tokenForm = regexp.MustCompile(`^` + tokenPrefix + `[A-Z2-7]{52}$`)

// NewToken returns a token with 256 random bits.
func NewToken() string { return tokenPrefix + rand.Text()[:26] + rand.Text()[:26] }

// Hash returns what servers keep of a token.
func Hash(token string) index.TokenHash { return sha256.Sum256([]byte(token)) }

// Authorization returns the value of the header that carries a token, or "" for none. Its error never quotes the token.
func Authorization(token string) (string, error) {
	switch token = strings.TrimSpace(token); {
	case token == "":
		return "", nil
	case !tokenForm.MatchString(token):
		return "", errors.New("the reader's token must be the last line that `hushdex reader add` printed, which starts with " + tokenPrefix)
	}
	return "Bearer " + token, nil
}

// tokenIn returns the reader's token in an Authorization header, or "".
func tokenIn(authorization string) string {
	scheme, token, _ := strings.Cut(authorization, " ")
	if token = strings.TrimSpace(token); !strings.EqualFold(scheme, "Bearer") || !strings.HasPrefix(token, tokenPrefix) {
		return ""
	}
	return token
}

// These say why a request is turned away. Their texts are for the reader.
var (
	ErrNoKey      = errors.New("this index answers only readers with a key, which its operator gives")
	ErrUnknownKey = errors.New("this index does not know the reader's key, which may have been revoked")
)

// Challenge is the WWW-Authenticate header of a request that is turned away.
const Challenge = `Bearer realm="hushdex"`

// Check returns nil if a list lets a request with some Authorization header in.
func Check(readers *index.Readers, authorization string) error {
	token := tokenIn(authorization)
	if token == "" {
		if readers.KeysOnly {
			return ErrNoKey
		}
		return nil
	}
	hash := Hash(token)
	for _, key := range readers.Keys {
		if key.Hash == hash {
			return nil
		}
	}
	return ErrUnknownKey
}
