// Command mutation shows that the checks can fail. It compiles deliberate bugs
// into the tests through "go test -overlay", so that no source file changes,
// and reports which tests detect each. Run it from the module's root:
//
//	go run ./test/mutation [-all] [-seeds N] [-parallel N] [-output DIRECTORY] [NAME...]
//
// Mutations that change only function bodies share one binary per package, in which
// an environment variable selects one. Each other mutation needs a build of its own.
//
// The tests have the overlay of tools/replay and fixed seeds, so a commit always gets the same result.
// Every commit changes the schedules, so check a new mutation with -seeds 20.
//
// It fails if a replacement no longer matches, a mutation does not compile, a
// detecting test also fails without the mutation, or no test detects a mutation.
package main

import (
	"cmp"
	"context"
	"errors"
	"flag"
	"fmt"
	"os"
	"os/signal"
	"path/filepath"
	"runtime"
	"slices"
	"syscall"
	"time"

	"golang.org/x/sync/errgroup"
)

// options are the command's flags.
type options struct {
	parallelism, seedCount              uint
	outputDirectory                     string
	prepareDirectory, preparedDirectory string
	runsAllTests                        bool
}

func main() {
	var flags options
	flag.UintVar(&flags.parallelism, "parallel", uint(runtime.GOMAXPROCS(0)/2), "number of concurrent tests")
	flag.UintVar(&flags.seedCount, "seeds", 1, "number of seeds, with each of which a test must fail to detect a mutation")
	flag.StringVar(&flags.outputDirectory, "output", "", "directory that keeps each test's output")
	flag.BoolVar(&flags.runsAllTests, "all", false, "run the other tests of a mutation after one has detected it")
	flag.StringVar(&flags.prepareDirectory, "prepare", "", "only build the shared binaries in this directory, and list the mutations")
	flag.StringVar(&flags.preparedDirectory, "prepared", "", "use the directory of -prepare, once per mutation")
	flag.Parse()
	ctx, stop := signal.NotifyContext(context.Background(), os.Interrupt, syscall.SIGTERM)
	err := runCommand(ctx, flag.Args(), flags)
	stop()
	if err != nil {
		fmt.Fprintln(os.Stderr, "mutation:", err)
		os.Exit(1)
	}
}

// selectMutations returns the named mutations, or all.
func selectMutations(names []string) ([]mutation, error) {
	selected := slices.DeleteFunc(slices.Clone(mutations), func(current mutation) bool {
		return len(names) > 0 && !slices.Contains(names, current.name)
	})
	if len(selected) < len(names) {
		return nil, fmt.Errorf("names %q include an unknown or repeated mutation", names)
	}
	return selected, nil
}

func runCommand(ctx context.Context, names []string, flags options) error {
	selected, err := selectMutations(names)
	if err != nil {
		return err
	}
	directory := cmp.Or(flags.prepareDirectory, flags.preparedDirectory)
	if directory == "" {
		directory, err = os.MkdirTemp("", "onelog-mutation-")
		if err != nil {
			return err
		}
		defer os.RemoveAll(directory)
	}
	directory, err = filepath.Abs(directory)
	if err == nil && flags.preparedDirectory == "" {
		err = prepareWorkspace(ctx, workspace(directory), selected, len(names) == 0)
	}
	if err != nil {
		return err
	}
	if flags.prepareDirectory == "" {
		return checkMutations(ctx, detector{flags, workspace(directory)}, selected)
	}
	for _, current := range selected {
		fmt.Println("prepared", current.name)
	}
	return nil
}

func prepareWorkspace(ctx context.Context, w workspace, selected []mutation, buildsServers bool) error {
	err := w.writeBuilds(ctx, selected)
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.Go(func() error { return w.buildSharedTests(ctx, selected) })
	if buildsServers {
		group.Go(func() error { return w.buildSharedServers(ctx) })
	}
	return group.Wait()
}

func checkMutations(ctx context.Context, d detector, selected []mutation) error {
	startTime := time.Now()
	var group errgroup.Group
	group.SetLimit(int(max(d.parallelism, 1)))
	results := make([]error, len(selected))
	for index, current := range selected {
		group.Go(func() error {
			results[index] = d.checkMutation(ctx, current)
			return nil
		})
	}
	err := errors.Join(group.Wait(), errors.Join(results...))
	if err == nil {
		fmt.Printf("Detected all %d mutations in %v\n", len(selected), time.Since(startTime).Round(time.Second))
	}
	return err
}
