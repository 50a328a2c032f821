package main

import (
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"os"
	"os/exec"
	"path/filepath"
	"slices"
	"strings"
)

const (
	// Only the tests get the patches of tools/replay, not the servers that they build.
	testOverlayName, serverOverlayName = "test-overlay.json", "server-overlay.json"
	// sharedBuildName is the directory of the build with all mutations that can be selected at run time.
	// Each other mutation has a directory with its own name.
	sharedBuildName = "shared-build"
)

// overlay is the file format of "go build -overlay".
type overlay struct{ Replace map[string]string }

func (o overlay) writeFile(path string) error {
	encoded, err := json.Marshal(o)
	return errors.Join(err, os.WriteFile(path, encoded, 0o644))
}

func generateReplayOverlay(ctx context.Context, directory string) (result overlay, err error) {
	output, err := exec.CommandContext(ctx, "go", "run", "-C", "tools/replay", ".", directory).CombinedOutput()
	if err != nil {
		return result, fmt.Errorf("generate the replay overlay: %w\n%s", err, output)
	}
	encoded, err := os.ReadFile(filepath.Join(directory, "overlay.json"))
	if err == nil {
		err = json.Unmarshal(encoded, &result)
	}
	return result, err
}

// sources has the text of files, by path relative to the module's root.
type sources map[string]string

// applyReplacements returns the mutated files. It adds their original texts to originals.
func applyReplacements(current mutation, moduleRoot string, originals sources) (sources, error) {
	mutated := sources{}
	for _, change := range current.replacements {
		if _, found := mutated[change.path]; !found {
			content, err := os.ReadFile(filepath.Join(moduleRoot, change.path))
			if err != nil {
				return nil, fmt.Errorf("update mutation %s in test/mutation: %w", current.name, err)
			}
			originals[change.path], mutated[change.path] = string(content), string(content)
		}
		if !strings.Contains(mutated[change.path], change.original) {
			return nil, fmt.Errorf("%s no longer contains %q: update mutation %s in test/mutation", change.path, change.original, current.name)
		}
		mutated[change.path] = strings.ReplaceAll(mutated[change.path], change.original, change.mutated)
	}
	return mutated, nil
}

// merger collects the mutations of the shared build.
type merger struct {
	originals sources
	parsed    map[string]sourceFile
	variants  map[string][]variant
}

// addMutation returns false, and adds nothing, if the mutation needs its own build.
func (m merger) addMutation(name string, mutated sources) (bool, error) {
	found := map[string]variant{}
	for path, text := range mutated {
		if filepath.Ext(path) != ".go" {
			return false, nil
		}
		after, err := parseSource(path, text)
		if err == nil && m.parsed[path].File == nil {
			m.parsed[path], err = parseSource(path, m.originals[path])
		}
		if err != nil {
			return false, fmt.Errorf("parse mutation %s: %w", name, err)
		}
		var isSelectable bool
		found[path], isSelectable = findVariant(name, m.parsed[path], after)
		if !isSelectable {
			return false, nil
		}
	}
	for path, current := range found {
		m.variants[path] = append(m.variants[path], current)
	}
	return true, nil
}

// generateBuilds returns the changed files of the shared build, and of each mutation that needs its own, by name.
func generateBuilds(selected []mutation, moduleRoot string) (builds map[string]sources, err error) {
	builds = map[string]sources{sharedBuildName: {}}
	shared := merger{sources{}, map[string]sourceFile{}, map[string][]variant{}}
	for _, current := range selected {
		mutated, mutationErr := applyReplacements(current, moduleRoot, shared.originals)
		isShared := false
		if mutationErr == nil {
			isShared, mutationErr = shared.addMutation(current.name, mutated)
		}
		if !isShared {
			builds[current.name] = mutated
		}
		err = errors.Join(err, mutationErr)
	}
	for fileID, path := range slices.Sorted(maps.Keys(shared.variants)) {
		builds[sharedBuildName][path] = mergeVariants(shared.parsed[path], fileID, shared.variants[path])
	}
	return builds, err
}

// writeOverlays writes the changed files of a build, and both overlay files, to directory.
func writeOverlays(changed sources, replayOverlay overlay, moduleRoot, directory string) error {
	root, err := filepath.Abs(moduleRoot)
	err = errors.Join(err, os.MkdirAll(directory, 0o755))
	result := overlay{map[string]string{}}
	for path, text := range changed {
		copyPath := filepath.Join(directory, strings.ReplaceAll(path, "/", "-")+".txt")
		result.Replace[filepath.Join(root, path)] = copyPath
		err = errors.Join(err, os.WriteFile(copyPath, []byte(text), 0o644))
	}
	err = errors.Join(err, result.writeFile(filepath.Join(directory, serverOverlayName)))
	maps.Copy(result.Replace, replayOverlay.Replace)
	return errors.Join(err, result.writeFile(filepath.Join(directory, testOverlayName)))
}
