package operator

import (
	"encoding/json"
	"fmt"
	"reflect"
)

// One of the leader's commands travels as a JSON object. That has no field for the verb: each verb has fields of its own.

// A field is one of those, with a pointer to its value.
type field struct {
	name  string
	value any
	need  need
}

// A need says what a request must have of a field, to be one of its verb.
type need uint8

const (
	// nonEmpty keeps an empty value from selecting a verb. Ended with no names, for one, would speak for all nodes.
	nonEmpty need = iota
	// anyValue is for a number that may be 0.
	anyValue
	// nothing is for a field that is left out unless it is set.
	nothing
)

func required(name string, value any) field { return field{name, value, nonEmpty} }
func number(name string, value any) field   { return field{name, value, anyValue} }
func optional(name string, value any) field { return field{name, value, nothing} }

// flag returns the request of a verb that takes no arguments.
func flag(name string) func(*Command) []field {
	return func(*Command) []field { return []field{required(name, new(true))} }
}

func (f field) isEmpty() bool {
	v := reflect.ValueOf(f.value).Elem()
	return v.IsZero() || v.Kind() == reflect.Slice && v.Len() == 0
}

// fields returns those of c's request.
func (c *Command) fields() []field {
	fields := []field{optional("History", &c.History)}
	if c.Verb.IsLeaders() { // The leader refuses any other.
		fields = append(fields, table[c.Verb].request(c)...)
	}
	return fields
}

// Stamped implements control.Command.
func (c Command) Stamped() bool { return !table[c.Verb].unstamped }

// AppendRequest implements control.Command. It adds the fields of one of the leader's commands to a JSON object, which may be empty.
func (c Command) AppendRequest(object []byte) []byte {
	object = object[:len(object)-1]
	for _, f := range c.fields() {
		if f.need == nothing && f.isEmpty() {
			continue
		}
		value, err := json.Marshal(f.value)
		if err != nil {
			panic(err) // the table's fields always encode
		}
		object = fmt.Appendf(object, "%s%q:%s", when(len(object) > 1, ","), f.name, value)
	}
	return append(object, '}')
}

// FromRequest returns the command in a JSON object. It has no Verb if this program knows none with those fields.
// Where one verb's fields include another's, it is declared first.
func FromRequest(object []byte) (Command, error) {
	var values map[string]json.RawMessage
	if err := json.Unmarshal(object, &values); err != nil {
		return Command{}, err
	}
	for _, verb := range Verbs() {
		c := Command{Verb: verb}
		if fits, err := c.fill(values); err != nil {
			return Command{}, err
		} else if fits {
			return c, nil
		}
	}
	return Command{}, nil
}

// fill sets c's fields from a request, and reports whether that is one of c's verb.
func (c *Command) fill(values map[string]json.RawMessage) (fits bool, err error) {
	for _, f := range c.fields() {
		value := values[f.name]
		given := value != nil && string(value) != "null"
		if given {
			if err := json.Unmarshal(value, f.value); err != nil {
				return false, fmt.Errorf("%s: %w", f.name, err)
			}
		}
		if f.need != nothing && !given || f.need == nonEmpty && f.isEmpty() {
			return false, nil
		}
	}
	return c.Verb.IsLeaders(), nil
}
