package hashlist

import (
	"bufio"
	"bytes"
	"errors"
	"fmt"
	"io"
	"iter"
	"regexp"
	"strings"
)

// maxLine allows 250,000 CIDs on one line.
const maxLine = 16 << 20

// openQuote matches a line that ends inside a quoted cell.
var openQuote = regexp.MustCompile(`(^|[,;\t])"([^"]|"")*$`)

// errZeros is for what a crash or an unfinished download leaves in place of rows.
var errZeros = errors.New("it has zero bytes, so the file is damaged, or is not text")

// lines yields the lines of r, joining those that a quoted cell spans. It stops after the first error.
func lines(r io.Reader) iter.Seq2[Line, error] { return joinedLines(r, startsLongCell) }

// plainLines is lines for a file that has no cells.
func plainLines(r io.Reader) iter.Seq2[Line, error] {
	return joinedLines(r, func(string) bool { return false })
}

// Lines and Words split another kind of list that people write, as they do one of hashes. Lines stops after the first error.
func Lines(r io.Reader) iter.Seq2[Line, error] { return plainLines(asText(r)) }

// Words leaves out the spaces, separators, quotation marks and invisible characters between them.
func Words(line string) []string { return words(line) }

func joinedLines(r io.Reader, startsLongCell func(string) bool) iter.Seq2[Line, error] {
	return func(yield func(Line, error) bool) {
		scanner := bufio.NewScanner(r)
		scanner.Buffer(nil, maxLine)
		scanner.Split(lineSplitter())
		number := 1
		for ; scanner.Scan(); number++ {
			line := Line{number, scanner.Text()}
			if startsLongCell(line.Text) {
				rest, err := restOfCell(scanner)
				if err != nil {
					yield(Line{}, line.fail(err))
					return
				}
				line.Text += rest
				number += strings.Count(rest, "\n")
			}
			if strings.Contains(line.Text, "\x00") {
				yield(Line{}, line.fail(errZeros))
				return
			}
			if !yield(line, nil) {
				return
			}
		}
		switch err := scanner.Err(); {
		case errors.Is(err, bufio.ErrTooLong):
			yield(Line{}, fmt.Errorf("line %d is longer than %d MiB", number, maxLine>>20))
		case err != nil:
			yield(Line{}, err)
		}
	}
}

func hasOddQuotes(text string) bool { return strings.Count(text, `"`)%2 == 1 }

func startsLongCell(text string) bool {
	return hasOddQuotes(text) && openQuote.MatchString(text) && !strings.HasPrefix(text, "#") && !kuboRow.MatchString(text)
}

func restOfCell(scanner *bufio.Scanner) (string, error) {
	var rest strings.Builder
	for rest.Len() < maxLine && scanner.Scan() {
		rest.WriteString("\n" + scanner.Text())
		if hasOddQuotes(scanner.Text()) {
			return rest.String(), nil
		}
	}
	return "", errors.Join(errors.New("a quotation mark is never closed"), scanner.Err())
}

// lineSplitter is bufio.ScanLines for which a lone carriage return also ends a line.
// It remembers how far it has searched, so that a long line takes linear time.
func lineSplitter() bufio.SplitFunc {
	searched := 0
	return func(data []byte, atEOF bool) (int, []byte, error) {
		i := bytes.IndexAny(data[searched:], "\r\n")
		end := searched + i
		if !atEOF && (i < 0 || end == len(data)-1 && data[end] == '\r') {
			searched = max(len(data)-1, 0)
			return 0, nil, nil
		}
		searched = 0
		if i >= 0 && data[end] == '\r' && !bytes.HasPrefix(data[end:], []byte("\r\n")) {
			return end + 1, data[:end], nil
		}
		return bufio.ScanLines(data, atEOF)
	}
}
