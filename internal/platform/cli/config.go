package cli

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"strconv"
	"strings"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"go.yaml.in/yaml/v3"
)

// maxConfigSize stops a --config that names a data file or a device by mistake.
const maxConfigSize = 1 << 20

// An entry is one name of a file of settings, with its values as the command line would give them.
type entry struct {
	flag   *pflag.Flag
	source string
	values []string
}

// readConfig returns the entries that are well formed, and an error that names all the others.
// Values keep the text that was written. Decoded by YAML's own types, the zone 010 would be 8, and the name 1e3 would be 1000.
func readConfig(path string, cmd *cobra.Command) ([]entry, error) {
	pairs, err := readMapping(path)
	if err != nil {
		return nil, err
	}
	var entries []entry
	var mistakes []error
	lines := map[*pflag.Flag]int{}
	for i := 0; i < len(pairs); i += 2 {
		key := pairs[i]
		e := entry{flag: cmd.Flags().Lookup(key.Value), source: fmt.Sprintf("%s:%d", path, key.Line)}
		switch {
		case e.flag == nil || !settable(e.flag):
			err = unknownName(cmd, key.Value)
		case lines[e.flag] > 0:
			err = fmt.Errorf("%s is already set on line %d", key.Value, lines[e.flag])
		default:
			lines[e.flag] = key.Line
			e.values, err = valuesOf(e.flag, pairs[i+1])
		}
		if err != nil {
			mistakes = append(mistakes, fmt.Errorf("%s: %w", e.source, err))
		} else {
			entries = append(entries, e)
		}
	}
	return entries, errors.Join(mistakes...)
}

// readMapping returns a file's keys and values in turn.
func readMapping(path string) ([]*yaml.Node, error) {
	file, err := os.Open(path)
	if err != nil {
		return nil, fmt.Errorf("--config: %w", err)
	}
	defer file.Close()
	text, err := io.ReadAll(io.LimitReader(file, maxConfigSize+1))
	if err != nil {
		return nil, fmt.Errorf("--config: %w", err)
	}
	if len(text) > maxConfigSize {
		return nil, fmt.Errorf("%s is over 1 MiB, so it is not a file of settings", path)
	}
	if json.Valid(bytes.TrimPrefix(text, []byte("\ufeff"))) { // The YAML library lacks this escape.
		text = []byte(strings.NewReplacer(`\\`, `\\`, `\/`, `/`).Replace(string(text)))
	}
	const want = `want YAML in UTF-8, with lines such as "cache-mib: 4096"`
	var pairs []*yaml.Node
	for decoder := yaml.NewDecoder(bytes.NewReader(text)); ; { // A line of hyphens starts another document, which counts too.
		var document yaml.Node
		if err := decoder.Decode(&document); errors.Is(err, io.EOF) {
			return pairs, nil
		} else if before, _, found := bytes.Cut(text, []byte(":\u00a0")); err != nil && found {
			return nil, fmt.Errorf("%s:%d: a non-breaking space follows the colon: type a plain one", path, bytes.Count(before, []byte("\n"))+1)
		} else if err != nil {
			return nil, fmt.Errorf("%s: %w: %s", path, err, want)
		}
		top := document.Content[0]
		if top.Kind != yaml.MappingNode && !isNull(top) {
			return nil, fmt.Errorf("%s:%d: %s", path, top.Line, want)
		}
		pairs = append(pairs, top.Content...)
	}
}

func isNull(node *yaml.Node) bool { return node.ShortTag() == "!!null" }

func valuesOf(flag *pflag.Flag, node *yaml.Node) (values []string, _ error) {
	items := []*yaml.Node{followAlias(node)}
	_, list := flag.Value.(pflag.SliceValue)
	itemised := list && items[0].Kind == yaml.SequenceNode
	if itemised {
		items = items[0].Content
	}
	if _, neverEmpty := flag.Annotations[neverEmptyMark]; neverEmpty && len(items) == 0 {
		return []string{""}, nil
	}
	for _, item := range items {
		var truth bool
		switch item = followAlias(item); {
		case isNull(item):
			return nil, fmt.Errorf("%s has no value", flag.Name)
		case item.Kind != yaml.ScalarNode:
			return nil, fmt.Errorf("%s takes a plain value here; put it in quotes if it has brackets, or a colon before a space", flag.Name)
		case !strings.HasPrefix(item.ShortTag(), "!!"):
			return nil, fmt.Errorf("%s has a tag, which means nothing here: write its value out", flag.Name)
		case itemised && flag.Value.Type() == "stringArray": // whose items may have commas
			values = append(values, strings.TrimSpace(item.Value))
		case flag.Value.Type() == "bool" && item.Decode(&truth) == nil: // which knows yes, no, on and off
			values = append(values, strconv.FormatBool(truth))
		default:
			values = append(values, split(flag, item.Value)...)
		}
	}
	return values, nil
}

func followAlias(node *yaml.Node) *yaml.Node {
	if node.Kind == yaml.AliasNode {
		return node.Alias
	}
	return node
}

// unknownName recognises a flag that is spelled as on the command line or in the environment.
func unknownName(cmd *cobra.Command, name string) error {
	plain := strings.Trim(strings.ToLower(strings.NewReplacer(VariablePrefix, "", "_", "-", " ", "-").Replace(name)), "-")
	if flag := cmd.Flags().Lookup(plain); flag != nil && settable(flag) {
		return fmt.Errorf("%q is not a setting: write %s", name, plain)
	}
	return fmt.Errorf("%q is not a setting of %s: see '%[2]s --help'", name, cmd.CommandPath())
}
