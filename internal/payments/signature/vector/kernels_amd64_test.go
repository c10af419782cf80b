package vector

import (
	"os"
	"regexp"
	"testing"
)

// testRunner is *testing.T or *testing.B.
type testRunner[T any] interface {
	testing.TB
	Run(name string, run func(T)) bool
}

// runOnEachBackend runs test with each backend that this processor supports. It changes usesIFMA, so
// no test of this package may be parallel.
func runOnEachBackend[T testRunner[T]](t T, test func(T)) {
	defer func() { usesIFMA = hasIFMA }()
	for _, backend := range []struct {
		name                string
		isIFMA, isSupported bool
	}{{"IFMA", true, hasIFMA}, {"AVX2", false, hasAVX2}} {
		t.Run(backend.name, func(t T) {
			if !backend.isSupported {
				t.Skipf("this processor has no %s", backend.name)
			}
			usesIFMA = backend.isIFMA
			test(t)
		})
	}
}

// The assembler encodes these registers with AVX-512 without a warning, so the other tests would pass
// on a processor that has it.
func TestAVX2KernelsUseNoAVX512(t *testing.T) {
	assembly, err := os.ReadFile("kernels_amd64.s")
	if err != nil {
		t.Fatal(err)
	}
	bodies := regexp.MustCompile(`(?s)\navx2:\n.*?\tRET\n`).FindAll(assembly, -1)
	if kernelCount := len(regexp.MustCompile(`\nTEXT `).FindAll(assembly, -1)); len(bodies) != kernelCount {
		t.Fatalf("found %d AVX2 bodies, expected %d", len(bodies), kernelCount)
	}
	avx512Line := regexp.MustCompile(`.*\b([XY](1[6-9]|[23]\d)|[ZK]\d+|BCST)\b.*`)
	for _, body := range bodies {
		if line := avx512Line.Find(body); line != nil {
			t.Errorf("an AVX2 body needs AVX-512 for %q; reduce its live vectors in the generator", line)
		}
	}
}
