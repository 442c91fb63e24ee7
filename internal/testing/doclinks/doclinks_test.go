// Package doclinks checks the relative links of the repository's Markdown files.
package doclinks

import (
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	pagePatterns = []string{"*.md", "docs/*.md", "docs/*/*.md", "journal/*.md"}

	codeBlockPattern   = regexp.MustCompile("(?s)```.*?```")
	codeSpanPattern    = regexp.MustCompile("`[^`\n]*`")
	linkPattern        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	headingPattern     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuationPattern = regexp.MustCompile(`[^\pL\pN _-]`)
)

// listAnchors returns the fragment that GitHub derives from each heading of text.
func listAnchors(text string) (anchors []string) {
	for _, match := range headingPattern.FindAllStringSubmatch(codeBlockPattern.ReplaceAllString(text, ""), -1) {
		anchors = append(anchors, strings.ReplaceAll(punctuationPattern.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-"))
	}
	return anchors
}

func isValidLink(repository fs.FS, page, link string) bool {
	if strings.Contains(link, "://") {
		return true
	}
	relativePath, anchor, hasAnchor := strings.Cut(link, "#")
	target := page
	if relativePath != "" {
		target = path.Join(path.Dir(page), relativePath)
	}
	if !hasAnchor {
		_, err := fs.Stat(repository, target)
		return err == nil
	}
	content, err := fs.ReadFile(repository, target)
	return err == nil && slices.Contains(listAnchors(string(content)), anchor)
}

func listPages(t *testing.T, repository fs.FS) (pages []string) {
	t.Helper()
	for _, pattern := range pagePatterns {
		matches, err := fs.Glob(repository, pattern)
		if err != nil {
			t.Fatal(err)
		}
		pages = append(pages, matches...)
	}
	if !slices.Contains(pages, "README.md") {
		t.Fatalf("pages %q, expected README.md among them", pages)
	}
	return pages
}

func listBrokenLinks(t *testing.T, repository fs.FS) (brokenLinks []string) {
	t.Helper()
	for _, page := range listPages(t, repository) {
		content, err := fs.ReadFile(repository, page)
		if err != nil {
			t.Fatal(err)
		}
		prose := codeSpanPattern.ReplaceAllString(codeBlockPattern.ReplaceAllString(string(content), ""), "")
		for _, match := range linkPattern.FindAllStringSubmatch(prose, -1) {
			if !isValidLink(repository, page, match[1]) {
				brokenLinks = append(brokenLinks, fmt.Sprintf("%s: %s", page, match[1]))
			}
		}
	}
	return brokenLinks
}

func TestEveryLinkHasTarget(t *testing.T) {
	for _, link := range listBrokenLinks(t, os.DirFS("../../..")) {
		t.Errorf("%s: no such file or heading", link)
	}
}

func TestPackagedManualIsCompleteAndEveryLinkHasTarget(t *testing.T) {
	directory := t.TempDir()
	if output, err := exec.Command("../../../packaging/stage-docs.sh", directory).CombinedOutput(); err != nil {
		t.Fatalf("stage-docs.sh: %v\n%s", err, output)
	}
	packagedPages := listPages(t, os.DirFS(directory))
	for _, page := range listPages(t, os.DirFS("../../..")) {
		if !strings.HasPrefix(page, "journal/") && !slices.Contains(packagedPages, page) {
			t.Errorf("the package lacks %s", page)
		}
	}
	for _, link := range listBrokenLinks(t, os.DirFS(directory)) {
		t.Errorf("%s: no such file or heading in the package", link)
	}
}

func TestMissingFilesAndHeadingsAreReported(t *testing.T) {
	repository := fstest.MapFS{
		"README.md":    {Data: []byte("[a](docs/page.md#a-gateways-cost) [b](docs/page.md#comment) [c](absent.md) `[d](code)`")},
		"docs/page.md": {Data: []byte("## A gateway's `cost`\n[e](../README.md) [f](#absent)\n```sh\n# comment\n```")},
	}
	expected := []string{"README.md: docs/page.md#comment", "README.md: absent.md", "docs/page.md: #absent"}
	if actual := listBrokenLinks(t, repository); !slices.Equal(actual, expected) {
		t.Errorf("broken links %q, expected %q", actual, expected)
	}
}
