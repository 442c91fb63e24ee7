package e2e

import (
	"flag"
	"os"
	"os/exec"
	"path/filepath"
	"runtime"
	"slices"
	"sync"
	"testing"

	"pathmesh.example/pathmesh/internal/config"
	"pathmesh.example/pathmesh/internal/testing/slowtest"
)

// coresPerMesh keeps parallel meshes from starving each other: a gateway without CPU time misses probes.
const coresPerMesh = 2

// maxParallelMeshes applies however many cores there are. All namespaces share the kernel's lock for changes of
// interfaces, which each start and end of a mesh takes hundreds of times (journal/real-time-tests.md).
// A flooded mesh counts as three, so no two of those run at once.
const maxParallelMeshes = 5

// coresPerFloodedMesh is for a test whose traffic keeps a sender, two forwarders and two routing cores busy.
const coresPerFloodedMesh = 6

var (
	gatewayProgram = flag.String("gateway", "", "path of the pathmesh binary to test; default: build the working tree")
	evenProgram    = flag.String("even-gateway", "", "path of another pathmesh binary for the sites with an even ID, such as an older release")
	featureLevel   = flag.Uint("feature-level", uint(config.MaxFeatureLevel), "feature level of the genesis file")

	buildDirectory string
	buildMutex     sync.Mutex
	// semaphoreMutex makes taking several elements atomic.
	semaphoreMutex sync.Mutex
	// meshSemaphore holds one element for every coresPerMesh cores in use.
	meshSemaphore = make(chan struct{}, max(1, min(runtime.GOMAXPROCS(0)/coresPerMesh, maxParallelMeshes)))
)

// shortTests are the only tests that start a mesh under -short.
var shortTests = []string{"TestPingAndCurl", "TestNoCleartextWhileTheGatewayIsDown"}

func TestMain(m *testing.M) {
	var err error
	buildDirectory, err = os.MkdirTemp("", "pathmesh-e2e-")
	if err != nil {
		panic(err)
	}
	defer os.RemoveAll(buildDirectory)
	m.Run()
}

// getGatewayProgram returns the path of the pathmesh binary under test.
func getGatewayProgram(tb testing.TB) string {
	tb.Helper()
	if *gatewayProgram != "" {
		return *gatewayProgram
	}
	return buildProgram(tb, "pathmesh.example/pathmesh/cmd/pathmesh")
}

// buildProgram returns the path of a Go program, and builds it at the first call.
func buildProgram(tb testing.TB, importPath string, flags ...string) string {
	tb.Helper()
	buildMutex.Lock()
	defer buildMutex.Unlock()
	path := filepath.Join(buildDirectory, filepath.Base(importPath))
	if _, err := os.Stat(path); err == nil {
		return path
	}
	arguments := slices.Concat([]string{"build", "-o", path}, flags, []string{importPath})
	if output, err := exec.Command("go", arguments...).CombinedOutput(); err != nil {
		tb.Fatalf("build %s: %v\n%s", importPath, err, output)
	}
	return path
}

// limitParallelMeshes blocks until the machine has cores for another mesh, and holds them until the test ends.
func limitParallelMeshes(tb testing.TB, isFlooded bool) {
	if _, isBenchmark := tb.(*testing.B); isBenchmark {
		return // Benchmarks run serially, and start several meshes before their cleanup.
	}
	if !slices.Contains(shortTests, tb.Name()) {
		slowtest.SkipIfShort(tb)
	}
	elementCount := 1
	if isFlooded {
		elementCount = coresPerFloodedMesh / coresPerMesh
	}
	if elementCount > cap(meshSemaphore) {
		tb.Skipf("this test's load needs %d cores", coresPerFloodedMesh)
	}
	semaphoreMutex.Lock()
	defer semaphoreMutex.Unlock()
	for range elementCount {
		meshSemaphore <- struct{}{}
		tb.Cleanup(func() { <-meshSemaphore })
	}
}
