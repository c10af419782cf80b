package canary

import (
	"bytes"
	"fmt"
	"math"
	"math/rand/v2"
	"testing"

	"github.com/google/pprof/profile"
	"github.com/stretchr/testify/require"

	"rowena.example/snownet/internal/operator/profiling"
	"rowena.example/snownet/internal/platform/diagnostics"
	"rowena.example/snownet/internal/verify/finding"
)

const (
	sampleCount        = 20
	transfersPerSecond = 3000
	baseMicroseconds   = 25
)

// simulation describes a synthetic experiment. Its validators differ by 30%, its periods by 20%, and its seconds by 10%.
type simulation struct {
	nodeCount int
	// cpuIncrease and leakedBytes are the candidate's defects. processNoise is the standard deviation of a process's CPU time.
	cpuIncrease, leakedBytes, processNoise float64
	// isCandidateProposing gives that release every term of the proposer, which triples a validator's CPU time.
	isCandidateProposing bool
}

func encodeProfile(t *testing.T, sampleTypes []string, valuesByFunction map[string]float64) []byte {
	built := &profile.Profile{}
	for _, name := range sampleTypes {
		built.SampleType = append(built.SampleType, &profile.ValueType{Type: name})
	}
	for name, value := range valuesByFunction {
		location := &profile.Location{ID: uint64(len(built.Location) + 1)}
		for _, frame := range []string{"crypto/sha256.block", modulePrefix + "internal/" + name, modulePrefix + "internal/node.run"} {
			built.Function = append(built.Function, &profile.Function{ID: uint64(len(built.Function) + 1), Name: frame})
			location.Line = append(location.Line, profile.Line{Function: built.Function[len(built.Function)-1]})
		}
		values := make([]int64, len(sampleTypes))
		values[0] = int64(value)
		built.Location, built.Sample = append(built.Location, location), append(built.Sample, &profile.Sample{Location: []*profile.Location{location}, Value: values})
	}
	var encoded bytes.Buffer
	require.NoError(t, built.WriteUncompressed(&encoded))
	return encoded.Bytes()
}

func (s simulation) run(t *testing.T, seed uint64) Experiment {
	return Experiment{
		Baseline: "old", Candidate: "new", Limits: map[string]float64{CPUKey: 0.05, HeapGrowthKey: 24},
		Rounds: []Round{s.runRound(t, rand.New(rand.NewPCG(seed, 0)))}, MaxRoundCount: 1,
	}
}

func (s simulation) runRound(t *testing.T, random *rand.Rand) (round Round) {
	drawFactor := func(deviation float64) float64 { return math.Exp(deviation * random.NormFloat64()) }
	periodFactors := [2]float64{drawFactor(0.2), drawFactor(0.2)}
	for node := range s.nodeCount {
		nodeFactor := drawFactor(0.3)
		for period := range round {
			recording, defect := profiling.Recording{Node: fmt.Sprint("n", node), Release: "old"}, simulation{}
			if node%2 == period {
				recording.Release, defect = "new", s
			}
			factor, usage := nodeFactor*periodFactors[period]*drawFactor(s.processNoise)*(1+defect.cpuIncrease), diagnostics.Usage{}
			for index := range sampleCount {
				cost := 1e-6 * baseMicroseconds * transfersPerSecond * factor * drawFactor(0.1)
				if defect.isCandidateProposing && index/4 == node/2 {
					cost, usage.ProposedBlocks = 3*cost, usage.ProposedBlocks+20
				}
				usage.CPUSeconds, usage.AcceptedTransfers = usage.CPUSeconds+cost, usage.AcceptedTransfers+transfersPerSecond
				usage.LiveHeapBytes = uint64(12e6 + 1e5*random.NormFloat64() + defect.leakedBytes*float64(usage.AcceptedTransfers))
				if index == sampleCount-1 && recording.Release == "new" { // A snapshot is being written.
					usage.LiveHeapBytes += 8e6
				}
				recording.Usage = append(recording.Usage, usage)
			}
			if s.isCandidateProposing { // That test runs many rounds, and reads no profile.
				round[period] = append(round[period], recording)
				continue
			}
			nanoseconds, heapTypes := 1e3*baseMicroseconds*float64(usage.AcceptedTransfers), []string{"inuse_space", "alloc_space"}
			recording.CPU = encodeProfile(t, []string{"cpu"}, map[string]float64{"ledger.apply": nanoseconds * drawFactor(0.05), "ledger.(*Table[go.shape.a/b]).waste": nanoseconds * defect.cpuIncrease})
			recording.InitialHeap = encodeProfile(t, heapTypes, map[string]float64{"ledger.allocate": 12e6})
			recording.Heap = encodeProfile(t, heapTypes, map[string]float64{"ledger.allocate": 12e6, "node.leak": defect.leakedBytes * float64(usage.AcceptedTransfers)})
			round[period] = append(round[period], recording)
		}
	}
	return round
}

func compareCPUAndHeap(t *testing.T, experiment Experiment) (cpu, heap Metric) {
	comparison, err := Compare(experiment)
	require.NoError(t, err)
	return comparison.Metrics[0], comparison.Metrics[1]
}

func TestDefectsFailAndNameTheirFunctions(t *testing.T) {
	cpu, heap := compareCPUAndHeap(t, simulation{nodeCount: 10, cpuIncrease: 0.1, processNoise: 0.01}.run(t, 1))
	require.Equal(t, []finding.Verdict{finding.Fail, finding.Pass}, []finding.Verdict{cpu.Verdict, heap.Verdict})
	require.Equal(t, "ledger.(*Table).waste +2.5 µs", cpu.FormatFunctions())

	cpu, heap = compareCPUAndHeap(t, simulation{nodeCount: 10, leakedBytes: 64, processNoise: 0.01}.run(t, 1))
	require.Equal(t, []finding.Verdict{finding.Pass, finding.Fail}, []finding.Verdict{cpu.Verdict, heap.Verdict})
	require.Equal(t, "node.leak +64.0 B", heap.FormatFunctions())
	require.InDelta(t, 64, heap.Change.Estimate, 3)
}

// Without the fit of the roles, the candidate would seem to take 40% more.
func TestIntervalsOfAllRoundsCoverTheTruthWhenRolesFollowTheRelease(t *testing.T) {
	const trialCount, roundCount, increase = 150, 3, 0.02
	truth, coveredCount := simulation{nodeCount: 10, cpuIncrease: increase, processNoise: 0.03, isCandidateProposing: true}, 0
	for seed := range uint64(trialCount) {
		random, isCovered := rand.New(rand.NewPCG(seed, 0)), true
		experiment := Experiment{Baseline: "old", Candidate: "new", MaxRoundCount: roundCount, Limits: map[string]float64{CPUKey: 1, HeapGrowthKey: 1000}}
		for range roundCount {
			experiment.Rounds = append(experiment.Rounds, truth.runRound(t, random))
			cpu, _ := compareCPUAndHeap(t, experiment)
			isCovered = isCovered && cpu.Change.Lower <= increase && increase <= cpu.Change.Upper
		}
		if isCovered {
			coveredCount++
		}
	}
	require.InDelta(t, Confidence, float64(coveredCount)/trialCount, 0.04)
}

func TestTooLittleEvidenceIsUnchecked(t *testing.T) {
	for name, change := range map[string]func(*Experiment){
		"noise":       func(e *Experiment) { *e = simulation{nodeCount: 4, processNoise: 0.3}.run(t, 1) },
		"three nodes": func(e *Experiment) { *e = simulation{nodeCount: 3}.run(t, 1) },
		"no nodes":    func(e *Experiment) { e.Rounds[0] = Round{} },
		"over a fifth omitted": func(e *Experiment) {
			e.Rounds[0][0][0].Failure, e.Rounds[0][1][1].Release, e.Rounds[0][1][2].Usage = "exited", "third", e.Rounds[0][1][2].Usage[:1]
		},
	} {
		experiment := simulation{nodeCount: 10}.run(t, 1)
		cpu, _ := compareCPUAndHeap(t, experiment)
		require.Equal(t, finding.Pass, cpu.Verdict)
		change(&experiment)
		cpu, _ = compareCPUAndHeap(t, experiment)
		require.Equal(t, finding.Unchecked, cpu.Verdict, name)
	}
}

func TestIntervalUsesStudentsQuantile(t *testing.T) {
	for degreesOfFreedom, expected := range map[int]float64{2: 4.303, 8: 2.306, 2000: 1.961} {
		require.InDelta(t, expected, sample{errorRate: 1 - Confidence}.newInterval(0, 1, degreesOfFreedom).Upper, 0.001)
	}
}
