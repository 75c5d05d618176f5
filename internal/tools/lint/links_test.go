package lint

import (
	"io/fs"
	"net/url"
	"os"
	"path/filepath"
	"regexp"
	"strconv"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"github.com/yuin/goldmark"
	"github.com/yuin/goldmark/ast"
	"github.com/yuin/goldmark/extension"
	"github.com/yuin/goldmark/text"
)

// markdownPage holds the destinations of a page's links and images, and the anchors of its headings.
type markdownPage struct{ links, anchors []string }

// GitHub leaves these characters out of an anchor. Goldmark's own anchors differ, for example at an underscore.
var anchorPunctuation = regexp.MustCompile(`[^\p{L}\p{N}_ -]`)

func readMarkdownPage(t *testing.T, path string) (page markdownPage) {
	source, err := os.ReadFile(path)
	require.NoError(t, err)
	document := goldmark.New(goldmark.WithExtensions(extension.Table)).Parser().Parse(text.NewReader(source))
	headingCounts := map[string]int{}
	require.NoError(t, ast.Walk(document, func(node ast.Node, isEntering bool) (ast.WalkStatus, error) {
		if !isEntering {
			return ast.WalkContinue, nil
		}
		switch node := node.(type) {
		case *ast.Link:
			page.links = append(page.links, string(node.Destination))
		case *ast.Image:
			page.links = append(page.links, string(node.Destination))
		case *ast.Heading:
			title := strings.ToLower(string(node.Lines().Value(source)))
			anchor := strings.ReplaceAll(anchorPunctuation.ReplaceAllString(title, ""), " ", "-")
			if headingCounts[anchor]++; headingCounts[anchor] > 1 {
				anchor += "-" + strconv.Itoa(headingCounts[anchor]-1)
			}
			page.anchors = append(page.anchors, anchor)
		}
		return ast.WalkContinue, nil
	}))
	return page
}

func listManualPages(t *testing.T) []string {
	paths, err := filepath.Glob(filepath.Join(moduleRoot, "*.md"))
	require.NoError(t, err)
	require.NoError(t, filepath.WalkDir(filepath.Join(moduleRoot, "docs"), func(path string, _ fs.DirEntry, err error) error {
		if filepath.Ext(path) == ".md" {
			paths = append(paths, path)
		}
		return err
	}))
	return paths
}

func TestRelativeLinksOfTheManualResolve(t *testing.T) {
	paths, isLinked := listManualPages(t), map[string]bool{filepath.Join(moduleRoot, "README.md"): true}
	for _, path := range paths {
		for _, link := range readMarkdownPage(t, path).links {
			destination, err := url.Parse(link)
			require.NoError(t, err, path)
			if destination.IsAbs() {
				continue
			}
			targetPath := path
			if destination.Path != "" {
				targetPath = filepath.Join(filepath.Dir(path), destination.Path)
				isLinked[targetPath] = true
			}
			_, err = os.Stat(targetPath)
			if assert.NoError(t, err, "%s links to %s", path, link) && destination.Fragment != "" {
				assert.Contains(t, readMarkdownPage(t, targetPath).anchors, destination.Fragment, "%s links to %s", path, link)
			}
		}
	}
	for _, path := range paths {
		assert.True(t, isLinked[path], "no page links to %s", path)
	}
}
