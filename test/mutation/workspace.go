package main

import (
	"context"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"strings"

	"golang.org/x/sync/errgroup"
)

// serverPackages are the main packages that many tests build through devtest.
var serverPackages = []string{"./cmd/onelog", "./internal/testkit/faultnode/faultnode"}

// workspace is the absolute path of a directory with overlays and binaries. Several processes can share it.
type workspace string

func (w workspace) getPath(elements ...string) string {
	return filepath.Join(string(w), filepath.Join(elements...))
}

func isPresent(path string) bool {
	_, err := os.Stat(path)
	return err == nil
}

func runGo(ctx context.Context, arguments ...string) error {
	output, err := exec.CommandContext(ctx, "go", arguments...).CombinedOutput()
	if err != nil {
		return fmt.Errorf("go %s: %w\n%.4000s", strings.Join(arguments, " "), err, output)
	}
	return nil
}

// writeBuilds writes the overlays of the selected mutations.
func (w workspace) writeBuilds(ctx context.Context, selected []mutation) error {
	builds, err := generateBuilds(selected, ".")
	if err != nil {
		return err
	}
	replayOverlay, err := generateReplayOverlay(ctx, w.getPath("replay-overlay"))
	for name, changed := range builds {
		err = errors.Join(err, writeOverlays(changed, replayOverlay, ".", w.getPath(name)))
	}
	return err
}

// findBuild returns the directory of the build that has a mutation.
func (w workspace) findBuild(mutationName string) string {
	if isPresent(w.getPath(mutationName, testOverlayName)) {
		return w.getPath(mutationName)
	}
	return w.getPath(sharedBuildName)
}

// buildSharedTests builds the binaries of each mutation's first test. Later tests rarely run, and are built on demand.
func (w workspace) buildSharedTests(ctx context.Context, selected []mutation) error {
	var packages []string
	for _, current := range selected {
		packages = append(packages, "./"+current.tests[0].directory)
	}
	packages = slices.Compact(slices.Sorted(slices.Values(packages)))
	// Concurrent go commands would each compile the common dependencies.
	err := runGo(ctx, slices.Concat([]string{"list", "-export", "-test", "-f", "{{/**/}}", "-overlay", w.getPath(sharedBuildName, testOverlayName)}, packages)...)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(runtime.GOMAXPROCS(0))
	for _, path := range packages {
		group.Go(func() error {
			_, err := buildTest(ctx, w.getPath(sharedBuildName), filepath.Clean(path))
			return err
		})
	}
	return group.Wait()
}

// buildSharedServers builds the binaries that each test with real processes would otherwise build.
func (w workspace) buildSharedServers(ctx context.Context) error {
	directory := w.getPath(sharedBuildName)
	return runGo(ctx, slices.Concat([]string{"build", "-buildvcs=false", "-overlay", filepath.Join(directory, serverOverlayName), "-o", directory + "/"}, serverPackages)...)
}

// buildTest returns the path of a package's test binary, which it builds unless that exists.
func buildTest(ctx context.Context, buildDirectory, packagePath string) (string, error) {
	binary := filepath.Join(buildDirectory, strings.ReplaceAll(packagePath, "/", "-")+".test")
	if isPresent(binary) {
		return binary, nil
	}
	// Another process may build the same binary, so it appears by a rename.
	directory, err := os.MkdirTemp(buildDirectory, "")
	if err != nil {
		return "", err
	}
	defer os.RemoveAll(directory)
	newBinary := filepath.Join(directory, "test")
	err = runGo(ctx, "test", "-c", "-vet=off", "-ldflags=-w", "-overlay", filepath.Join(buildDirectory, testOverlayName), "-o", newBinary, "./"+packagePath)
	if err != nil {
		return "", err
	}
	return binary, os.Rename(newBinary, binary)
}

// claimBaseline returns true to one caller per test, which must then run it without a mutation.
func (w workspace) claimBaseline(test testName) (bool, error) {
	err := os.Mkdir(w.getPath("baseline-"+strings.ReplaceAll(test.directory+"/"+test.name, "/", "-")), 0o755)
	if errors.Is(err, fs.ErrExist) {
		return false, nil
	}
	return err == nil, err
}
