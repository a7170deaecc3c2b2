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
	var all []value
	for {
		v, err := decode(d, 0)
		if errors.Is(err, io.EOF) {
			break
		} else if err != nil {
			return nil, &jsonError{d.InputOffset(), fmt.Errorf("not valid JSON: %w", err)}
		}
		all = append(all, v)
	}
	return hashesOfAll(all, func(v value) bool { return v.keys != nil && len(all) > 1 })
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

// mentionsHash is the function of that name, for v and all that is in it.
func (v value) mentionsHash(read ...Item) bool {
	text, _ := v.token.(string)
	return mentionsHash(text, read...) || slices.ContainsFunc(v.keys, func(key string) bool { return mentionsHash(key, read...) }) ||
		slices.ContainsFunc(v.children, func(c value) bool { return c.mentionsHash(read...) })
}

func (v value) holdsHash() bool { return v.mentionsHash() }

// fields counts how many of some rows have each key. It is nil for a value that is no row.
type fields map[string]int

// hashesOfAll returns at least one hash for each value.
func hashesOfAll(values []value, isRow func(value) bool) (items []Item, _ error) {
	shared := fields{}
	for _, v := range values {
		for _, key := range v.keys {
			shared[key]++
		}
	}
	for _, v := range values {
		row := shared
		if !isRow(v) {
			row = nil
		}
		found, err := v.hashes(row)
		if err != nil {
			return nil, err
		}
		items = append(items, found...)
	}
	return items, nil
}

// hashes returns at least one hash. A row is one of several like it, so it may have other fields than its hash.
func (v value) hashes(row fields) ([]Item, error) {
	if text, ok := v.token.(string); ok {
		item, ok := parseField(text)
		if !ok || slices.ContainsFunc(words(text)[1:], isMention) {
			return nil, v.fail("%.100q is not a CID", text)
		}
		return []Item{item}, nil
	}
	if len(v.children) == 0 {
		return nil, v.fail("an entry has no CID")
	}
	if slices.ContainsFunc(v.keys, isHashOrDamaged) {
		return v.hashesInKeys()
	}
	if i := slices.IndexFunc(v.keys, isMention); i >= 0 && !v.children[i].holdsHash() {
		return nil, v.fail("%.100q is not a CID", v.keys[i])
	}
	parts := v.children
	only, label := slices.IndexFunc(parts, value.holdsHash), v.label()
	alone := only >= 0 && !slices.ContainsFunc(parts[only+1:], value.holdsHash)
	switch {
	case label >= 0 && (only < 0 || only == label && alone || row != nil && !v.hasNested(label)):
		return v.hashesAt(label, row)
	case only < 0 && row != nil:
		return nil, v.fail("an entry has no CID")
	case alone:
		// An object that only wraps the list has other fields too, such as a count.
		if wraps := v.keys != nil && parts[only].children != nil && !v.hasTwin(only); row != nil || wraps {
			if parts[only].keys == nil {
				row = nil
			}
			return parts[only].hashes(row)
		}
	}
	return hashesOfAll(parts, func(part value) bool { return v.keys == nil || part.keys != nil })
}

// label returns the index of the field that is named for a hash, or -1. A key such as "hash.js" is a file's name, and "/" a link only if it is alone.
func (v value) label() int {
	if i := findLabel(v.keys); i >= 0 && (len(v.keys) == 1 || !strings.ContainsAny(v.keys[i], "./")) {
		return i
	}
	return -1
}

// hashesAt reads one field of an object. Another may have a hash only if it is a name, or a column that other rows have too, beside an exactLabel.
func (v value) hashesAt(label int, row fields) ([]Item, error) {
	items, err := v.children[label].hashes(nil)
	for i, key := range v.keys {
		column := row[key] > 1 && row[v.keys[label]] > 1 && exactLabel.MatchString(v.keys[label])
		if err == nil && i != label && !column && !isNameField(key) && v.children[i].mentionsHash(items...) {
			err = v.children[i].fail("%.100q has a hash beside that of %.100q: keep only the one to use", key, v.keys[label])
		}
	}
	return items, err
}

func isNameField(key string) bool { return strings.EqualFold(key, "name") }

// hashesInKeys reads an object such as that of `ipfs pin ls --enc=json`.
func (v value) hashesInKeys() (items []Item, _ error) {
	for i, key := range v.keys {
		about := v.children[i]
		found, err := value{offset: about.offset, token: key}.hashes(nil)
		if err != nil {
			return nil, err
		}
		if name := slices.IndexFunc(about.keys, isNameField); name >= 0 {
			about.children = slices.Delete(slices.Clone(about.children), name, name+1)
		}
		if about.mentionsHash(found...) {
			return nil, about.fail("there is a hash beside the key %.100q: keep only the one to use", key)
		}
		items = append(items, found...)
	}
	return items, nil
}

// hasNested reports whether a member of v, other than one, is a list or an object with hashes in it. A link is neither.
func (v value) hasNested(except int) bool {
	for i, c := range v.children {
		if i != except && c.children != nil && !slices.Equal(c.keys, []string{"/"}) && c.holdsHash() {
			return true
		}
	}
	return false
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
