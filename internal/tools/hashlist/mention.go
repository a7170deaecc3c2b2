package hashlist

import (
	"regexp"
	"slices"
	"strings"
	"unicode"
)

// Whatever looks like a hash is read, or named in an error, unless a rule in docs/client.md leaves it out.
// So each reader asks mentionsHash about all that it passes over.

// wholeHash is the length of the shortest usual hash in text, a CID of version 0.
const wholeHash = 46

// cidLike finds what may be a CID in a run of letters and digits: the start of one that begins it, or a whole one anywhere.
var cidLike = regexp.MustCompile(`^(Qm|baf[ykg]|BAF[YKG])[[:alnum:]]{10,}|Qm[[:alnum:]]{44}|ba[e-h][a-z2-7]{44,}|BA[E-H][A-Z2-7]{44,}`)

// mentionsHash reports whether text has something that looks like a hash, other than a row's own, if that has one.
func mentionsHash(text string, read ...Item) bool {
	unread := func(name string) bool { return len(read) != 1 || !strings.Contains(read[0].Text, name) }
	mentioned := false
	for run := range strings.FieldsFuncSeq(text, func(r rune) bool { return r > unicode.MaxASCII || !unicode.IsLetter(r) && !unicode.IsDigit(r) }) {
		name := cidLike.FindString(run)
		if name == "" && len(run) >= wholeHash && isHash(run) {
			name = run
		}
		if name != "" && unread(name) {
			return true
		}
		mentioned = mentioned || name != ""
	}
	// Some bases have other signs than those.
	return !mentioned && slices.ContainsFunc(words(text), func(word string) bool { return isHashOrDamaged(word) && unread(word) })
}

func isMention(text string) bool { return mentionsHash(text) }
