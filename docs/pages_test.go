package docs

import (
	"io/fs"
	"os"
	"path"
	"regexp"
	"slices"
	"strings"
	"testing"
)

var (
	manualPage  = regexp.MustCompile(`^/((deploy|docs|results|sdk|spec|test)/([\w-]+/)?)?[\w-]+\.md$`)
	pageLink    = regexp.MustCompile(`\]\(([^)#:]*)(?:#([^)]*))?\)`)
	heading     = regexp.MustCompile(`(?m)^#+ (.+)$`)
	punctuation = regexp.MustCompile(`[^\pL\pN _-]`)
)

func hasSection(page []byte, anchor string) bool {
	return slices.ContainsFunc(heading.FindAllStringSubmatch(string(page), -1), func(match []string) bool {
		return strings.ReplaceAll(punctuation.ReplaceAllString(strings.ToLower(match[1]), ""), " ", "-") == anchor
	})
}

func TestEveryLinkOfTheManualLeadsToItsSection(t *testing.T) {
	tree, err := readTree(os.DirFS(".."))
	if err != nil {
		t.Fatal(err)
	}
	links := 0
	for _, name := range tree.paths {
		if !manualPage.MatchString(name) {
			continue
		}
		text, _ := fs.ReadFile(tree, name[1:]) // other tests make and delete files meanwhile
		for _, match := range pageLink.FindAllStringSubmatch(string(text), -1) {
			links++
			target := name
			if match[1] != "" {
				target = path.Join(path.Dir(name), match[1])
			}
			page, _ := fs.ReadFile(tree, target[1:]) // a folder has no sections
			if !tree.has(target) || match[2] != "" && !hasSection(page, match[2]) {
				t.Errorf("%s: the link %s leads nowhere", name[1:], match[0][1:])
			}
		}
	}
	if links == 0 {
		t.Error("no link was found")
	}
}

// Gateways of protocols 3 and 4 leave no record that they saw the log stop, so no processor can speak after those steps.
func TestTheStepsThatStopAnOldNetworkNameTheWaiver(t *testing.T) {
	page, err := os.ReadFile("reference/old-ledgers.md")
	if err != nil {
		t.Fatal(err)
	}
	step := regexp.MustCompile(`(?s)\n2\. Start the new release everywhere.*?\n3\. `).Find(page)
	if !strings.Contains(string(step), "`--waive-silent`") {
		t.Errorf("the step that starts the validators says: %s", step)
	}
}
