package manual_test

import (
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"go.yaml.in/yaml/v3"
)

const runbookIndex = "docs/runbooks/README.md"

func TestAlerts_HaveOneRunbookEach(t *testing.T) {
	var ruleFile struct {
		Groups []struct {
			Rules []struct {
				Alert       string
				Annotations struct{ Runbook string }
			}
		}
	}
	require.NoError(t, yaml.Unmarshal([]byte(readFile(t, repository, "deploy/alerts.yml")), &ruleFile))
	expectedPages := []string{runbookIndex}
	for _, group := range ruleFile.Groups {
		for _, rule := range group.Rules {
			page := rule.Annotations.Runbook
			require.NotEmpty(t, page, "annotation runbook of %s", rule.Alert)
			title, _, _ := strings.Cut(readFile(t, repository, page), "\n")
			assert.Equal(t, "# "+rule.Alert, title, page)
			assert.Contains(t, listLinks(t, repository, runbookIndex), link{file: page})
			expectedPages = append(expectedPages, page)
		}
	}
	assert.ElementsMatch(t, expectedPages, listPages(t, "docs/runbooks"))
}
