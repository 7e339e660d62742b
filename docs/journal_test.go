package docs

import (
	"fmt"
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
	"testing/fstest"
)

var (
	statusLine = regexp.MustCompile(`\A# .+\n\nDate: \d{4}-\d\d-\d\d\. Commit: [0-9a-f]{7,12}\. Status: (current|history|superseded by \[[^]]+\]\([^)]+\))\.\n`)
	link       = regexp.MustCompile(`\]\(([^)#:]+)(?:#[^)]*)?\)`) // to a file of the tree
	codeSpan   = regexp.MustCompile("`([^`]+)`")
	declared   = regexp.MustCompile(`(?m)^func ((?:Test|Benchmark|Fuzz)\w*)\(`)
	testName   = regexp.MustCompile(`\b(?:Test|Benchmark|Fuzz)[A-Z]\w+`)
	selection  = regexp.MustCompile(`go test .*-(?:run|bench|fuzz) '?([^' /]+)`) // the last: with -bench, -run selects nothing
	// A word is a path if it begins as one of the tree does, or ends as a source file does.
	pathName = regexp.MustCompile(`^(?:\./|(?:\.ci|canon|client|cmd|deploy|docs|internal|journal|keys|ledger|proof|results|scripts|sdk|spec|test)/)[\w./-]*$|` +
		`^\w[\w./-]*\.(?:go|py|sh|ts|md|patch)$`)
)

// tree is what an entry may name.
type tree struct {
	fs.FS
	paths []string // each with a slash before it
	tests []string
}

func readTree(files fs.FS) (*tree, error) {
	t := &tree{FS: files}
	return t, fs.WalkDir(files, ".", func(name string, entry fs.DirEntry, err error) error {
		if err != nil {
			return nil // other tests make and delete files meanwhile
		}
		if entry.IsDir() && slices.Contains([]string{".git", ".tidewater", "bin", "dist", "node_modules"}, entry.Name()) {
			return fs.SkipDir
		}
		if t.paths = append(t.paths, "/"+name); !strings.HasSuffix(name, "_test.go") {
			return nil
		}
		source, err := fs.ReadFile(files, name)
		for _, match := range declared.FindAllSubmatch(source, -1) {
			t.tests = append(t.tests, string(match[1]))
		}
		return err
	})
}

// ending returns the paths that end with a name, so that seal/vote.go needs no more of its folders.
func (t *tree) ending(name string) (found []string) {
	for _, p := range t.paths {
		if strings.HasSuffix(p, "/"+name) {
			found = append(found, p[1:])
		}
	}
	return found
}

func (t *tree) has(name string) bool { return slices.Contains(t.paths, path.Join("/", name)) }

// gone says what a piece of code names that the tree lacks.
func (t *tree) gone(code string) (found []string) {
	if match := selection.FindStringSubmatch(code); match != nil {
		if pattern, err := regexp.Compile(match[1]); err == nil && !slices.ContainsFunc(t.tests, pattern.MatchString) {
			found = append(found, fmt.Sprintf("no test or benchmark matches %s", match[1]))
		}
		code = strings.Replace(code, match[1], "", 1)
	}
	for _, name := range testName.FindAllString(code, -1) {
		if !slices.Contains(t.tests, name) {
			found = append(found, "there is no "+name)
		}
	}
	for _, word := range strings.Fields(code) {
		name := path.Clean(strings.TrimSuffix(word, "..."))
		if !pathName.MatchString(word) || name == "." || t.has(name) || !strings.HasPrefix(word, "./") && len(t.ending(name)) > 0 {
			continue
		}
		problem := "there is no " + word
		if namesakes := t.ending(path.Base(name)); len(namesakes) > 0 {
			problem += fmt.Sprintf(" (is it %s?)", strings.Join(namesakes[:min(3, len(namesakes))], " or "))
		}
		found = append(found, problem)
	}
	return found
}

// problems lists what is wrong with a folder of the journal, each with its remedy.
func (t *tree) problems(folder string) (found []string) {
	index, _ := fs.ReadFile(t, folder+"/README.md") // without it, every entry is reported
	names, _ := fs.Glob(t, folder+"/*.md")
	for _, name := range names {
		text, _ := fs.ReadFile(t, name) // likewise
		status := statusLine.FindSubmatch(text)
		if path.Base(name) != "README.md" {
			if status == nil {
				found = append(found, name+`:3: after the title and an empty line, write the line "Date: YYYY-MM-DD. Commit: abc1234. Status: current." `+
					`The other statuses are "history." and "superseded by [x](x.md)."`)
			}
			if !strings.Contains(string(index), "]("+path.Base(name)+")") {
				found = append(found, fmt.Sprintf(`%s/README.md: add the line "- [Its title](%s): what was decided."`, folder, path.Base(name)))
			}
		}
		for _, problem := range t.staleLines(folder, string(text), status != nil && string(status[1]) == "current") {
			found = append(found, name+problem)
		}
	}
	return found
}

// staleLines checks the links of any entry, and the code of a current one.
func (t *tree) staleLines(folder, text string, current bool) (found []string) {
	fenced := false
	for i, line := range strings.Split(text, "\n") {
		var code []string
		if strings.HasPrefix(line, "```") {
			fenced = !fenced
		} else if fenced || strings.HasPrefix(line, "    ") && !strings.Contains(line, "`") {
			code, line = []string{line}, ""
		}
		for _, span := range codeSpan.FindAllStringSubmatch(line, -1) {
			code = append(code, span[1])
		}
		for _, target := range link.FindAllStringSubmatch(codeSpan.ReplaceAllString(line, ""), -1) {
			if !t.has(path.Join(folder, target[1])) {
				found = append(found, fmt.Sprintf(":%d: the link to %s leads nowhere. Point it at the file's new place, or make it plain text", i+1, target[1]))
			}
		}
		for j := 0; current && j < len(code); j++ {
			for _, what := range t.gone(code[j]) {
				found = append(found, fmt.Sprintf(":%d: %s. If it has a new name, write that. If it was removed, say so and write it as plain text, "+
					"or as COMMIT:PATH. If the decision itself is gone, change the entry's status", i+1, what))
			}
		}
	}
	return found
}

// This keeps the journal from passing off the past as the present.
func TestEntriesAreDatedIndexedAndNameWhatExists(t *testing.T) {
	tree, err := readTree(os.DirFS(".."))
	if err != nil || !tree.has("journal/README.md") {
		t.Fatal("the tree cannot be read: ", err)
	}
	for _, problem := range append(tree.problems("journal"), tree.problems("journal/bugs")...) {
		t.Error(problem)
	}
}

func TestEachRuleCanFail(t *testing.T) {
	const head = "# A\n\nDate: 2027-01-05. Commit: ce3d5c5. Status: "
	const current, index = head + "current.\n", "- [A](a.md): chosen."
	for _, c := range []struct{ entry, index, want string }{
		{current + "`TestHere`, `seal/vote.go`, `abc1234:old/x.go`, [a](a.md#b)\n\n    go test ./internal/... -run - -bench Here", index, ""},
		{head + "history.\n`TestGone`, `internal/old`", index, ""},
		{"# A\n\nNo line.", index, "a.md:3: after the title"},
		{head + "old.\n", index, "a.md:3: after the title"},
		{current, "", "add the line"},
		{current, index + "[B](b.md)", "README.md:1: the link to b.md"},
		{head + "superseded by [b](b.md).\n", index, "a.md:3: the link to b.md"},
		{current + "`TestGone`", index, "a.md:4: there is no TestGone"},
		{current + "`gone.go`", index, "there is no gone.go"},
		{current + "`internal/old/seal`", index, "is it internal/seal?"},
		{current + "    go test ./seal", index, "there is no ./seal"},
		{current + "```\ngo test ./internal/seal -run Gone\n```", index, "matches Gone"},
	} {
		tree, _ := readTree(fstest.MapFS{
			"journal/a.md": {Data: []byte(c.entry)}, "journal/README.md": {Data: []byte(c.index)},
			"internal/seal/vote.go": {}, "internal/seal/vote_test.go": {Data: []byte("func TestHere(t *testing.T) {}")},
		})
		if found := tree.problems("journal"); len(found) != min(1, len(c.want)) || !strings.Contains(strings.Join(found, ""), c.want) {
			t.Errorf("%q gave %q, and not %q", c.entry, found, c.want)
		}
	}
}
