package test

import (
	"io/fs"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"
	"testing"
)

// prose returns a Markdown page without its code blocks.
func prose(path string) string {
	return regexp.MustCompile("(?s)```.*?```").ReplaceAllString(string(must(os.ReadFile(path))), "")
}

// anchorsOf returns the anchors that GitHub gives to a page's headings.
func anchorsOf(path string) []string {
	var anchors []string
	punctuation := regexp.MustCompile(`[^\w -]`)
	for _, heading := range regexp.MustCompile(`(?m)^#+ (.*)`).FindAllStringSubmatch(prose(path), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(heading[1]), ""), " ", "-"))
	}
	return anchors
}

// sources returns the project's files whose names match a pattern.
func sources(pattern string) (paths []string) {
	name := regexp.MustCompile(pattern)
	check(filepath.WalkDir("..", func(path string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil:
			return err
		case entry.IsDir() && path != ".." && (entry.Name()[0] == '.' || entry.Name() == "node_modules" || entry.Name() == "testdata"):
			return fs.SkipDir
		case !entry.IsDir() && name.MatchString(entry.Name()):
			paths = append(paths, path)
		}
		return nil
	}))
	return paths
}

// A journal entry stays as it was written, so it may name a heading that has since gone.
func TestLinksLeadSomewhere(t *testing.T) {
	t.Parallel()
	relativeLink := regexp.MustCompile(`\]\(([^):#]*)(?:#([^)]+))?\)`)
	for _, page := range sources(`\.md$`) {
		for _, link := range relativeLink.FindAllStringSubmatch(prose(page), -1) {
			target, anchor := page, link[2]
			if link[1] != "" {
				target = filepath.Join(filepath.Dir(page), link[1])
			}
			if _, err := os.Stat(target); err != nil {
				t.Errorf("%s: %v", page, err)
			} else if anchor != "" && !strings.HasPrefix(page, "../journal/") && !slices.Contains(anchorsOf(target), anchor) {
				t.Errorf("%s links to #%s, which is no heading of %s", page, anchor, target)
			}
		}
	}
}

func TestThePagesThatCodeNamesExist(t *testing.T) {
	t.Parallel()
	page := regexp.MustCompile(`\b(docs|journal|internal)/[\w/-]+\.md\b`)
	for _, source := range sources(`\.(go|proto|ts|py|ya?ml)$`) {
		for _, name := range page.FindAllString(string(must(os.ReadFile(source))), -1) {
			if _, err := os.Stat("../" + name); err != nil {
				t.Errorf("%s: %v", source, err)
			}
		}
	}
}
