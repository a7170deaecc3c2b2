package index

import "bytes"

// TemporaryPrefix starts the ID of a context that holds content while `hushdex publish` replaces another.
const TemporaryPrefix = "replacing-"

// IsTemporary reports whether a context is one of those.
func IsTemporary(contextID []byte) bool { return bytes.HasPrefix(contextID, []byte(TemporaryPrefix)) }
