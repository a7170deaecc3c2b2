package hashlist

import (
	"regexp"
	"slices"
	"strings"
)

// Whatever looks like a hash is read, or named in an error, unless a rule in docs/client.md leaves it out.
// So each reader asks mentionsHash about all that it passes over.

// cidLike finds what may be a CID inside other text: the start of one that begins a word, or a whole one anywhere.
var cidLike = regexp.MustCompile(`(?:^|[^[:alnum:]])((?:Qm|baf[ykg]|BAF[YKG])[[:alnum:]]{10,})|(Qm[[:alnum:]]{44}|baf[ykg][a-z2-7]{55})`)

// mentionsHash reports whether text has something that looks like a hash, other than a row's own, if that has one.
func mentionsHash(text string, read ...Item) bool {
	unread := func(name string) bool { return len(read) != 1 || !strings.Contains(read[0].Text, name) }
	if strings.Contains(text, "Qm") || strings.Contains(text, "baf") || strings.Contains(text, "BAF") { // which spares most text the search
		for _, found := range cidLike.FindAllStringSubmatch(text, -1) {
			if unread(found[1] + found[2]) {
				return true
			}
		}
	}
	return slices.ContainsFunc(words(text), func(word string) bool { return isHashOrDamaged(word) && !cidLike.MatchString(word) && unread(word) })
}

func isMention(text string) bool { return mentionsHash(text) }
