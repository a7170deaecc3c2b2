// Package settings declares what must be the same in every process of a role. Each setting is also a flag of that role,
// which counts only while the log has no value for it.
package settings

import (
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"
	"time"
)

// The names are those of the flags.
const (
	Open           = "open"
	Poll           = "poll"
	HideAfter      = "hide-after"
	DeleteAfter    = "delete-after"
	ReplaceAfter   = "replace-after"
	LogBudget      = "log-budget"
	ArchiveHistory = "archive-history"
)

// A Setting is one that the log can hold.
type Setting struct {
	Name string
	// OfWorkers is false for one that catalog members follow.
	OfWorkers bool
	// canonical returns the one spelling of a valid value. The ledger calls it, so what it accepts is part of the rules.
	canonical func(string) (string, error)
}

// All lists the settings in the order in which they are shown.
var All = []Setting{
	{Open, true, truth},
	{Poll, true, period(time.Millisecond)},
	{HideAfter, true, period(0)},
	{DeleteAfter, true, period(0)},
	{ReplaceAfter, false, period(time.Millisecond)},
	{LogBudget, false, mebibytes},
	{ArchiveHistory, false, period(0)},
}

func truth(text string) (string, error) {
	b, err := strconv.ParseBool(text)
	if err != nil {
		return "", errors.New("want true or false")
	}
	return strconv.FormatBool(b), nil
}

func period(least time.Duration) func(string) (string, error) {
	return func(text string) (string, error) {
		d, err := time.ParseDuration(text)
		if err != nil || d < least {
			return "", fmt.Errorf("want a time such as 90s or 72h, of at least %v", least)
		}
		return d.String(), nil
	}
}

func mebibytes(text string) (string, error) {
	n, err := strconv.ParseUint(text, 10, 32)
	if err != nil || n == 0 {
		return "", errors.New("want a whole number of MiB above 0")
	}
	return strconv.FormatUint(n, 10), nil
}

// Find returns the setting of a name.
func Find(name string) (Setting, error) {
	if i := slices.IndexFunc(All, func(s Setting) bool { return s.Name == name }); i >= 0 {
		return All[i], nil
	}
	var names []string
	for _, s := range All {
		names = append(names, s.Name)
	}
	return Setting{}, fmt.Errorf("%.40q is not a setting of the cluster, which has %s", name, strings.Join(names, ", "))
}

// Canonical returns the one spelling of a value, or why the setting cannot have it.
func (s Setting) Canonical(value string) (string, error) {
	canonical, err := s.canonical(value)
	if err != nil {
		return "", fmt.Errorf("%s %.40q: %w", s.Name, value, err)
	}
	return canonical, nil
}

// Values holds some settings by name, in their canonical spelling. It is not changed once it has been shared.
type Values map[string]string

// Check returns an error if two of the values rule each other out.
func (v Values) Check() error {
	if hide, remove := v.Duration(HideAfter, 0), v.Duration(DeleteAfter, 0); remove != 0 && remove < hide {
		return fmt.Errorf("%s must be 0, or no less than %s, and they would be %v and %v", DeleteAfter, HideAfter, remove, hide)
	}
	return nil
}

// Bool returns a setting, or flag if v lacks it.
func (v Values) Bool(name string, flag bool) bool {
	if b, err := strconv.ParseBool(v[name]); err == nil {
		return b
	}
	return flag
}

// Duration returns a setting, or flag if v lacks it.
func (v Values) Duration(name string, flag time.Duration) time.Duration {
	if d, err := time.ParseDuration(v[name]); err == nil {
		return d
	}
	return flag
}

// Bytes returns the bytes of a setting that is in MiB, or flag if v lacks it.
func (v Values) Bytes(name string, flag int64) int64 {
	if mib, err := strconv.ParseInt(v[name], 10, 64); err == nil {
		return mib << 20
	}
	return flag
}
