// Package redact hides the passwords of URLs in messages. It works on finished text, so that no message has to remember to.
package redact

import (
	"os"
	"regexp"
	"strings"
)

// password runs to the last @ before the path, as it does for url.Parse.
var password = regexp.MustCompile(`(://[^:/?#\s"]*):[^/?#\s"]*@`)

// Text replaces each password as url.URL.Redacted does.
func Text(text string) string {
	if !strings.Contains(text, "@") {
		return text
	}
	return password.ReplaceAllString(text, "$1:xxxxx@")
}

// anyPassword runs to the last @ of all.
var anyPassword = regexp.MustCompile(`(?s)^([^:]*://[^:]*|[^:]*):.*@`)

// Malformed hides what may be a password in a text that was refused as a URL. Text cannot tell where such a one ends.
func Malformed(url string) string { return anyPassword.ReplaceAllString(url, "$1:xxxxx@") }

// Error returns err, or an error that wraps it and has its message without passwords.
func Error(err error) error {
	if err != nil && Text(err.Error()) != err.Error() {
		return hiddenError{err}
	}
	return err
}

type hiddenError struct{ err error }

func (e hiddenError) Error() string { return Text(e.err.Error()) }
func (e hiddenError) Unwrap() error { return e.err }

// A Writer takes whole lines, and passes them on without passwords.
type Writer struct{ Out *os.File }

// Fd lets a progress bar find out whether it is on a terminal.
func (w Writer) Fd() uintptr { return w.Out.Fd() }

func (w Writer) Write(lines []byte) (int, error) {
	if _, err := w.Out.WriteString(Text(string(lines))); err != nil {
		return 0, err
	}
	return len(lines), nil
}
