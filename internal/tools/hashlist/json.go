package hashlist

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"slices"
	"strings"
)

const maxDepth = 32

// A value is a JSON value that keeps its place in the file and the order of its members.
type value struct {
	offset int64
	// token is the value itself, or the delimiter that opens it.
	token    json.Token
	keys     []string
	children []value
}

// A jsonError is a problem at an offset in the file.
type jsonError struct {
	offset int64
	error
}

func (v value) fail(format string, args ...any) error {
	return &jsonError{v.offset, fmt.Errorf(format, args...)}
}

// readJSON reads one JSON value, or several in a row as JSON Lines has them.
func readJSON(r io.Reader) (List, error) {
	data, err := io.ReadAll(r)
	if err != nil {
		return List{}, err
	}
	items, err := decodeAll(json.NewDecoder(bytes.NewReader(data)))
	if at, ok := errors.AsType[*jsonError](err); ok {
		err = Line{Number: 1 + bytes.Count(data[:at.offset], []byte("\n"))}.fail(at.error)
	}
	return List{Items: items}, err
}

func decodeAll(d *json.Decoder) (items []Item, err error) {
	d.UseNumber()
	for n := 0; ; n++ {
		v, err := decode(d, 0)
		if errors.Is(err, io.EOF) {
			return items, nil
		} else if err != nil {
			return nil, &jsonError{d.InputOffset(), fmt.Errorf("not valid JSON: %w", err)}
		}
		found, err := v.hashes(v.token == json.Delim('{') && (n > 0 || d.More()))
		if err != nil {
			return nil, err
		}
		items = append(items, found...)
	}
}

// decode returns io.EOF only between the values at the top.
func decode(d *json.Decoder, depth int) (value, error) {
	if depth > maxDepth {
		return value{}, fmt.Errorf("nested more than %d deep", maxDepth)
	}
	token, err := d.Token()
	if errors.Is(err, io.EOF) && depth > 0 {
		err = io.ErrUnexpectedEOF
	}
	v := value{offset: d.InputOffset(), token: token}
	if err != nil || token != json.Delim('{') && token != json.Delim('[') {
		return v, err
	}
	for {
		child, err := decode(d, depth+1)
		switch key, isText := child.token.(string); {
		case err != nil:
			return v, err
		case child.token == json.Delim('}') || child.token == json.Delim(']'):
			return v, nil
		case token == json.Delim('{') && isText && len(v.keys) == len(v.children):
			v.keys = append(v.keys, key)
		default:
			v.children = append(v.children, child)
		}
	}
}

// holdsHash reports whether v or anything in it is a hash, or was meant as one.
func (v value) holdsHash() bool {
	return v.isText(isHashOrDamaged) || slices.ContainsFunc(v.keys, isHashOrDamaged) || slices.ContainsFunc(v.children, value.holdsHash)
}

func (v value) isText(matches func(string) bool) bool {
	text, ok := v.token.(string)
	return ok && matches(text)
}

// hashes returns at least one hash. A row is one of several like it, so it may have other fields than its hash.
func (v value) hashes(row bool) ([]Item, error) {
	if text, ok := v.token.(string); ok {
		item, ok := parseField(text)
		if !ok {
			return nil, v.fail("%.100q is not a CID", text)
		}
		return []Item{item}, nil
	}
	if len(v.children) == 0 {
		return nil, v.fail("an entry has no CID")
	}
	parts := v.children
	only, labelled := slices.IndexFunc(parts, value.holdsHash), findLabel(v.keys)
	switch {
	case slices.ContainsFunc(v.keys, isHashOrDamaged): // as in `ipfs pin ls --enc=json`
		parts = make([]value, len(v.keys))
		for i, key := range v.keys {
			parts[i] = value{offset: v.children[i].offset, token: key}
		}
	case labelled >= 0 && !v.hasList() && (row || !strings.ContainsAny(v.keys[labelled], ". ")):
		// A key such as "hash.js" is a file's name in a map of names to CIDs, and no label.
		return parts[labelled].hashes(false)
	case only < 0 && row:
		return nil, v.fail("an entry has no CID")
	case only >= 0 && !slices.ContainsFunc(parts[only+1:], value.holdsHash):
		// An object that only wraps the list has other fields too, such as a count.
		wraps := v.keys != nil && parts[only].children != nil && !v.hasTwin(only)
		if row || wraps {
			return parts[only].hashes(row && parts[only].keys != nil)
		}
	}
	var items []Item
	for _, part := range parts {
		found, err := part.hashes(v.keys == nil || part.keys != nil)
		if err != nil {
			return nil, err
		}
		items = append(items, found...)
	}
	return items, nil
}

// hasList reports whether a member of v is an array with hashes in it.
func (v value) hasList() bool {
	return slices.ContainsFunc(v.children, func(c value) bool { return c.token == json.Delim('[') && c.holdsHash() })
}

// hasTwin reports whether member i is an object with a field that another member has too. They are then rows.
func (v value) hasTwin(i int) bool {
	for j, other := range v.children {
		if j != i && len(other.keys) > 0 && slices.Contains(v.children[i].keys, other.keys[0]) {
			return true
		}
	}
	return false
}
