package redact

import (
	"errors"
	"fmt"
	"io"
	"testing"
)

func TestOnlyPasswordsAreHidden(t *testing.T) {
	for text, want := range map[string]string{
		`Get "http://u:a:b@c@h:1/p@q": no, and s3://:k@b`: `Get "http://u:xxxxx@h:1/p@q": no, and s3://:xxxxx@b`,
		`http://h:1/a@b http://h:1 a@b http://u@h:1`:      `http://h:1/a@b http://h:1 a@b http://u@h:1`,
		`{"url":"http://h:1","by":"a@b"}`:                 `{"url":"http://h:1","by":"a@b"}`,
	} {
		if err := Error(fmt.Errorf("%w %s", io.EOF, text)); err.Error() != "EOF "+want || !errors.Is(err, io.EOF) {
			t.Errorf("%s becomes %v", text, err)
		}
	}
}
