package main

import (
	"os"
	"os/exec"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestMutations_MatchTheSources(t *testing.T) {
	isUsed := map[string]bool{baselineName: true, sharedBuildName: true}
	for _, current := range mutations {
		require.False(t, isUsed[current.name], "the name %s is not unique", current.name)
		require.NotEmpty(t, current.tests, current.name)
		isUsed[current.name] = true
	}
	builds, err := generateBuilds(mutations, "../..")
	require.NoError(t, err)
	t.Logf("%d of %d mutations need their own builds", len(builds)-1, len(mutations))
}

func TestGenerateBuilds_FailsWhenSourceDoesNotMatch(t *testing.T) {
	outdated := mutation{name: "outdated", replacements: []replacement{{"go.mod", "absent text", ""}}}
	_, err := generateBuilds([]mutation{outdated}, "../..")
	require.ErrorContains(t, err, "no longer contains")
}

const sampleProgram = `package main

import "fmt"

const limit = 7

type box[T any] struct{ value T }

func (*box[T]) getName(int, string) string { return "box" }

func getZero[T any](_ int, fmt ...T) (zero T) {
	defer func() { _ = len(fmt) }()
	return zero
}

func ignorePanic() { _ = recover() }

func main() {
	defer ignorePanic()
loop:
	for {
		fmt.Print(new(box[int]).getName(1, ""), " ", getZero(0, 5, 6), " ", limit)
		break loop
	}
	panic(0)
}
`

func TestGenerateBuilds_SelectsMutationsAtRunTimeOrBuildsThemSeparately(t *testing.T) {
	root, expectedOutputs := t.TempDir(), map[string]string{baselineName: "box 0 7"}
	require.NoError(t, os.WriteFile(filepath.Join(root, "main.go"), []byte(sampleProgram), 0o644))
	var selected []mutation
	addMutation := func(name, expectedOutput string, replacements ...replacement) {
		selected, expectedOutputs[name] = append(selected, mutation{name: name, replacements: replacements}), expectedOutput
	}
	addMutation("method", "bag 0 7", replacement{"main.go", `"box"`, `"bag"`})
	addMutation("import", "BOX 0 7", replacement{"main.go", `"box"`, `strings.ToUpper("box")`}, replacement{"main.go", `import "fmt"`, `import ("fmt"; "strings")`})
	addMutation("variadic", "box 6 7", replacement{"main.go", "_ = len(fmt)", "zero = fmt[1]"})
	addMutation("label", "box-0-7", replacement{"main.go", `" "`, `"-"`})
	addMutation("constant", "box 0 8", replacement{"main.go", "= 7", "= 8"})
	addMutation("recover", "box 0 7true", replacement{"main.go", "_ = recover()", "fmt.Print(recover() != nil)"})
	builds, err := generateBuilds(selected, root)
	require.NoError(t, err)
	require.Len(t, builds, 3, "only constant and recover need their own builds")
	w := workspace(t.TempDir())
	for name, changed := range builds {
		require.NoError(t, writeOverlays(changed, overlay{}, root, w.getPath(name)))
		require.NoError(t, runGo(t.Context(), "build", "-C", root, "-overlay", w.getPath(name, serverOverlayName), "-o", w.getPath(name, "program"), "main.go"))
	}
	for name, expectedOutput := range expectedOutputs {
		command := exec.CommandContext(t.Context(), filepath.Join(w.findBuild(name), "program"))
		command.Env = []string{selectionVariable + "=" + name}
		output, err := command.CombinedOutput()
		require.NoError(t, err, "%s: %s", name, output)
		require.Equal(t, expectedOutput, string(output), name)
	}
}
