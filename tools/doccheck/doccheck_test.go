package doccheck

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

var (
	repo = os.DirFS("../..")

	mapRow      = regexp.MustCompile("(?m)^\\| `([^`]+)/` \\|")
	fencedCode  = regexp.MustCompile("(?ms)^ *```.*?^ *```")
	inlineCode  = regexp.MustCompile("`[^`\n]*`")
	link        = regexp.MustCompile(`\]\(([^)\s]+)\)`)
	heading     = regexp.MustCompile(`(?m)^#+ +(.+)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

// files lists those with an extension, less what builds and package managers leave behind.
func files(t *testing.T, extension string) (found []string) {
	require.NoError(t, fs.WalkDir(repo, ".", func(name string, entry fs.DirEntry, err error) error {
		switch {
		case err != nil || name == ".":
			return err
		case entry.IsDir() && (entry.Name()[0] == '.' || slices.Contains([]string{"node_modules", "testdata", "dist"}, entry.Name())):
			return fs.SkipDir
		case path.Ext(name) == extension:
			found = append(found, name)
		}
		return nil
	}))
	require.NotEmpty(t, found)
	return found
}

// prose returns a Markdown file without its blocks of code.
func prose(t *testing.T, name string) string {
	text, err := fs.ReadFile(repo, name)
	require.NoError(t, err)
	return fencedCode.ReplaceAllString(string(text), "")
}

func exists(name string) bool {
	_, err := fs.Stat(repo, name)
	return err == nil
}

func TestTheMapOfTheCodeMatchesTheTree(t *testing.T) {
	const page = "docs/internals/code.md"
	named := map[string]bool{}
	for _, row := range mapRow.FindAllStringSubmatch(prose(t, page), -1) {
		named[row[1]] = true
		assert.True(t, exists(row[1]), "%s names %s/, which is gone; delete its row", page, row[1])
	}
	for _, file := range files(t, ".go") {
		// The folders under api/ hold generated code.
		if folder := path.Dir(file); !named[folder] && !strings.HasPrefix(folder, "api/") {
			t.Errorf("%s does not name %s/; add a row for it", page, folder)
			named[folder] = true
		}
	}
}

// anchors names a page's headings as GitHub does.
func anchors(text string) (names []string) {
	for _, title := range heading.FindAllStringSubmatch(text, -1) {
		names = append(names, strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(title[1]), ""), " ", "-"))
	}
	return names
}

func TestNoRelativeLinkIsDead(t *testing.T) {
	for _, page := range files(t, ".md") {
		for _, match := range link.FindAllStringSubmatch(inlineCode.ReplaceAllString(prose(t, page), ""), -1) {
			if strings.Contains(match[1], ":") {
				continue
			}
			file, anchor, _ := strings.Cut(match[1], "#")
			target := page
			if file != "" {
				target = path.Join(path.Dir(page), file)
			}
			switch {
			case !exists(target):
				t.Errorf("%s links to %s, which does not exist", page, match[1])
			case anchor != "" && path.Ext(target) == ".md" && !slices.Contains(anchors(prose(t, target)), anchor):
				t.Errorf("%s links to %s, but that page has no such heading", page, match[1])
			}
		}
	}
}

func TestPagesThatTheCodeNamesExist(t *testing.T) {
	page := regexp.MustCompile(`\b(docs|journal)/[\w/-]+\.(md|patch)\b`)
	for _, file := range files(t, ".go") {
		source, err := fs.ReadFile(repo, file)
		require.NoError(t, err)
		for _, name := range page.FindAllString(string(source), -1) {
			assert.True(t, exists(name), "%s names %s, which does not exist", file, name)
		}
	}
}
