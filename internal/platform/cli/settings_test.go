package cli

import (
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
	"golang.org/x/text/encoding/unicode"
)

func newServer() *cobra.Command {
	cmd := &cobra.Command{Use: "server"}
	flags := cmd.Flags()
	flags.String("zone", "", "")
	flags.Int("cache-mib", 0, "")
	flags.Bool("open", false, "")
	flags.Duration("poll", 0, "")
	flags.StringSlice("catalog", []string{"default"}, "")
	flags.StringArray("pin", nil, "")
	flags.StringSlice("relay", nil, "`URL`")
	flags.StringSlice("mirror", nil, "`URL`")
	RefuseEmptyList(flags, "relay")
	AddSettings(cmd)
	return cmd
}

// load returns the flags that end up set, as in "open=true zone=a".
func load(t testing.TB, file string, environment []string, args ...string) (set string, unknown []string, err error) {
	cmd := newServer()
	flags := cmd.Flags()
	path := filepath.Join(t.TempDir(), "file.yaml")
	if err := os.WriteFile(path, []byte(file), 0o600); err != nil {
		t.Fatal(err)
	}
	if err := cmd.ParseFlags(args); err != nil {
		t.Fatal(err)
	}
	_, unknown, err = ApplySettings(cmd, append(environment, "HUSHDEX_CONFIG="+path))
	var all []string
	flags.Visit(func(flag *pflag.Flag) {
		if flag.Name != configFlag {
			all = append(all, fmt.Sprintf("%s=%s", flag.Name, flag.Value))
		}
	})
	return strings.Join(all, " "), unknown, err
}

func TestFlagsBeatVariablesWhichBeatTheFile(t *testing.T) {
	got, _, err := load(t, "zone: file\ncache-mib: 1\npoll: 1s\ncatalog: [f, g]\npin: [f]\nopen: true",
		[]string{"HUSHDEX_ZONE=variable", "HUSHDEX_CACHE_MIB=2", "HUSHDEX_CATALOG=v", "HUSHDEX_PIN=v, w", "HUSHDEX_OPEN=false"}, "--zone=flag", "--catalog=x")
	if want := "cache-mib=2 catalog=[x] open=false pin=[v,w] poll=1s zone=flag"; got != want || err != nil {
		t.Errorf("got %s, %v; want %s", got, err, want)
	}
}

func TestAVariableThatNamesNoFlagIsOnlyReported(t *testing.T) {
	got, unknown, err := load(t, "", []string{
		"HUSHDEX_PORT=tcp://10.96.0.7:80", "HUSHDEX_CATALOG_PORT_7421_TCP=tcp://10.96.0.8:7421", "HUSHDEX_CHECK=1", "HUSHDEX_TOKEN=t", "ZONE=a",
	})
	if want := []string{"HUSHDEX_CATALOG_PORT_7421_TCP", "HUSHDEX_CHECK", "HUSHDEX_PORT"}; got != "" || err != nil || !slices.Equal(unknown, want) {
		t.Errorf("set %q, reported %v, failed with %v", got, unknown, err)
	}
}

func TestAnEmptyVariableIsAnEmptyFlag(t *testing.T) {
	if got, _, err := load(t, "zone: a", []string{"HUSHDEX_ZONE="}); got != "zone=" || err != nil {
		t.Errorf("got %s, %v", got, err)
	}
	if _, _, err := load(t, "", []string{"HUSHDEX_CACHE_MIB="}); err == nil || !strings.Contains(err.Error(), "HUSHDEX_CACHE_MIB") {
		t.Errorf("an empty number gives %v", err)
	}
}

func TestAFileIsReadAsPeopleSaveIt(t *testing.T) {
	const plain = "zone: 010\nopen: true\ncatalog:\n  - a:1\n  - b:2\n"
	wide, _ := unicode.UTF16(unicode.LittleEndian, unicode.UseBOM).NewEncoder().String(plain)
	for _, file := range []string{
		plain, wide, "\ufeff" + plain, strings.ReplaceAll(plain, "\n", " \r\n"), "---\n# A note\n" + plain + "---\n",
		"zone: '010'\nopen: yes\ncatalog: a:1, b:2",
		"zone: 010\u00a0\n---\nopen: On # for now\ncatalog: [a:1, \"b:2\"]",
		"{\n\t\"zone\": \"010\",\n\t\"open\": true,\n\t\"catalog\": [\"a:1\", \"b:2\"]\n}",
	} {
		if got, _, err := load(t, file, nil); got != "catalog=[a:1,b:2] open=true zone=010" || err != nil {
			t.Errorf("%q gives %s, %v", file, got, err)
		}
	}
}

func TestAMistakeInAFileIsNamedWithItsLine(t *testing.T) {
	for file, want := range map[string]string{
		"zone: a\ncache-mb: 1":               `file.yaml:2: "cache-mb" is not a setting of server`,
		"cache_mib: 1":                       "write cache-mib",
		"HUSHDEX_CACHE_MIB: 1":               "write cache-mib",
		"--zone: a":                          "write zone",
		"config: other.yaml":                 `"config" is not a setting`,
		"node:\n  zone: a":                   `"node" is not a setting`,
		"zone: a\nzone: b":                   "file.yaml:2: zone is already set on line 1",
		"zone: a\n---\nzone: b":              "file.yaml:3: zone is already set on line 1",
		"zone:":                              "zone has no value",
		"catalog:\n  -\n  - a":               "catalog has no value",
		"zone: [a, b]":                       "zone takes a plain value",
		"catalog: &a [*a]":                   "catalog takes a plain value",
		"cache-mib: 4,096":                   `file.yaml:1: invalid argument "4,096"`,
		"open: true\nzone:\u00a0a\npoll: 1s": "file.yaml:2: a non-breaking space",
		"catalog: |\n  a:1\n  b:2":           "file.yaml:1: --catalog has a line break",
		"zone: ~/a":                          "starts with '~'",
		"zone: ${ZONE}":                      "starts with '$'",
		"zone: “a”":                          "curly quote",
		"zone: !env ZONE":                    "zone has a tag",
		"relay: []":                          "--relay is empty",
		"poll: 60":                           "missing unit",
		"open: maybe":                        `invalid argument "maybe"`,
		"zone = \"a\"":                       "want YAML",
		"zone: a\n\topen: true":              "line 2",
		"a: 1\nb: 2":                         `file.yaml:2: "b"`,
		strings.Repeat("#", 2<<20):           "over 1 MiB",
	} {
		if _, _, err := load(t, file, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%.40q gives %v, want %s", file, err, want)
		}
	}
}

func FuzzConfig(f *testing.F) {
	f.Add("zone: &z a\ncatalog: [*z, b]\n---\nopen: yes")
	f.Fuzz(func(t *testing.T, file string) {
		if _, _, err := load(t, file, nil); err != nil && !strings.Contains(err.Error(), "file.yaml") {
			t.Errorf("the error does not name the file: %v", err)
		}
	})
}

func TestAValueIsNotSplitOrRefusedNeedlessly(t *testing.T) {
	for file, want := range map[string]string{
		`pin: ["a,b"]`:        `pin=["a,b"]`,
		`catalog: []`:         ``,
		`mirror: []`:          ``,
		`pin: []`:             ``,
		"zone: |\n  a\n":      "zone=a",
		`{"zone": "a\/\\/b"}`: `zone=a/\/b`,
	} {
		if got, _, err := load(t, file, nil); got != want || err != nil {
			t.Errorf("%s gives %s, %v", file, got, err)
		}
	}
}

func TestAMisreadValueIsRefusedFromEverySource(t *testing.T) {
	for _, bad := range [][2]string{{"catalog", "a:1\nb:2"}, {"zone", "~/a"}, {"relay", ""}} {
		name, value := bad[0], bad[1]
		_, _, inFile := load(t, fmt.Sprintf("%s: %q", name, value), nil)
		_, _, inVariable := load(t, "", []string{Variable(name) + "=" + value})
		if asFlag := CheckRepeats(newServer(), []string{"--" + name + "=" + value}); inFile == nil || inVariable == nil || asFlag == nil {
			t.Errorf("%q gives %v, %v and %v", bad, inFile, inVariable, asFlag)
		}
	}
}
