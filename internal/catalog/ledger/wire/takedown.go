package wire

import (
	"fmt"
	"strings"
	"time"

	"github.com/hushdex/hushdex/internal/catalog/ledger/coding"
	"github.com/hushdex/hushdex/internal/index"
)

const (
	// MaxTakedown bounds the hashes in one step.
	MaxTakedown = 1024
	// MaxDenials keeps what one step sends again for its slots under 2 MiB.
	MaxDenials = 10_000_000
	// MaxContentName bounds the name of a hash.
	MaxContentName = 1024
)

// Content is a hash, as nodes and the operator know it.
type Content struct {
	Key index.Key
	// Name is its CID, as the operator wrote it. It stays in the catalog.
	Name string
}

func (h *Content) Code(c *coding.Coder) {
	key := h.Key[:]
	c.Bytes(&key)
	if len(key) != index.KeySize {
		c.Fail()
	}
	copy(h.Key[:], key)
	coding.Text(c, &h.Name)
}

// A Takedown is the operator's command to deny some content, or to allow it again.
type Takedown struct {
	Deny bool
	// Content is in strictly rising order of keys.
	Content []Content
}

// String names the first few hashes. The denials themselves name their order.
func (t *Takedown) String() string {
	const named = 16
	words := []string{"content", map[bool]string{true: "deny", false: "allow"}[t.Deny]}
	for _, h := range t.Content[:min(len(t.Content), named)] {
		words = append(words, h.Name)
	}
	if more := len(t.Content) - named; more > 0 {
		words = append(words, fmt.Sprintf("and %d more", more))
	}
	return strings.Join(words, " ")
}

func (*Takedown) StepKind() uint8 { return takedownKind }

func (t *Takedown) Code(c *coding.Coder) {
	c.Flag(&t.Deny)
	coding.List(c, &t.Content, coding.Record)
}

// A Denial is content that is denied.
type Denial struct {
	Content
	// Time and Reason are those of the command.
	Time   time.Time
	Reason string
}

func (d *Denial) Code(c *coding.Coder) {
	d.Content.Code(c)
	c.Time(&d.Time)
	coding.Text(c, &d.Reason)
}
