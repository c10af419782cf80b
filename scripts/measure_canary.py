#!/usr/bin/env python3
"""Measures how often the canary scenario gives the right verdict.

It builds this checkout as the baseline, and three candidates with Go's -overlay: one that takes 10% more
CPU, one that leaks 64 bytes a transfer, and a rebuild with another build ID. Run it from the
repository's root:

    scripts/measure_canary.py build /tmp/canary
    scripts/measure_canary.py run /tmp/canary --trials 10 --cores-per-trial 3

Each trial has its own cores and a new seed, and prints one line. The exit status is 1 if a verdict was wrong.
"""

import argparse
import json
import os
import queue
import shutil
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

PATCHED_FILE = Path("internal/node/metrics.go")
HOOK = "func (m *metricSet) countExecuted(blocks []chain.ExecutedBlock) {"

# The extra work is a tenth of the process's other CPU time, so the true difference is 10% on any machine.
CPU_DEFECT = """package node

import (
	"crypto/sha256"
	"time"

	"rowena.example/snownet/internal/chain"
	"rowena.example/snownet/internal/platform/cpuload"
	"rowena.example/snownet/internal/platform/diagnostics"
)

var (
	wastedTime   time.Duration
	wastedBuffer [16 << 10]byte
)

func runDefect([]chain.ExecutedBlock) {
	for budget := (cpuload.ReadProcessTime() - wastedTime) / 10; wastedTime < budget; {
		wastedTime += diagnostics.MeasureCPUTime(wasteCPU)
	}
}

func wasteCPU() {
	for range 8 {
		wastedBuffer[0] = sha256.Sum256(wastedBuffer[:])[0]
	}
}
"""

LEAK_DEFECT = """package node

import "rowena.example/snownet/internal/chain"

type leakedRecord struct {
	next    *leakedRecord
	padding [56]byte
}

var leakedRecords *leakedRecord

func runDefect(blocks []chain.ExecutedBlock) {
	for _, block := range blocks {
		for range block.Outcomes {
			leakRecord()
		}
	}
}

func leakRecord() { leakedRecords = &leakedRecord{next: leakedRecords} }
"""

DEFECTS = {"cpu": CPU_DEFECT, "leak": LEAK_DEFECT}
# For each candidate, the metric that must fail and the function that the report must name first.
EXPECTED_FAILURES = {"cpu": ("cpu", "node.wasteCPU"), "leak": ("heap_growth", "node.leakRecord"), "rebuild": None}


def build_binary(path: Path, *flags: str) -> None:
    subprocess.run(["go", "build", "-buildvcs=false", "-o", str(path), *flags, "./cmd/snownet"], check=True)


def build_releases(directory: Path) -> None:
    directory.mkdir(parents=True, exist_ok=True)
    build_binary(directory / "baseline")
    build_binary(directory / "rebuild", "-ldflags=-buildid=rebuild")
    source = PATCHED_FILE.read_text()
    if source.count(HOOK) != 1:
        sys.exit(f"{PATCHED_FILE} must contain {HOOK!r} once")
    for name, defect in DEFECTS.items():
        with tempfile.TemporaryDirectory() as temporary:
            files = {PATCHED_FILE: source.replace(HOOK, HOOK + "\nrunDefect(blocks)"), PATCHED_FILE.with_name("defect.go"): defect}
            for path, contents in files.items():
                Path(temporary, path.name).write_text(contents)
            overlay = Path(temporary, "overlay.json")
            overlay.write_text(json.dumps({"Replace": {str(path): str(Path(temporary, path.name)) for path in files}}))
            build_binary(directory / name, f"-overlay={overlay}")


def run_trial(options: argparse.Namespace, candidate: str, cores: list[int]) -> bool:
    """Prints the result of one run, and returns whether it is the expected one."""
    output_directory = Path(tempfile.mkdtemp(prefix=candidate + "-", dir=options.output or options.directory))
    command = ["taskset", "--cpu-list", ",".join(map(str, cores)), str(options.directory / "baseline"), "run", options.scenario]
    command += ["--release", f"candidate={options.directory / candidate}", "--output", str(output_directory), "--json"]
    with (output_directory / "progress.log").open("w") as log:
        process = subprocess.run(command, stdout=subprocess.PIPE, stderr=log, check=False)
    (output_directory / "results.csv").unlink(missing_ok=True)
    run = json.loads(process.stdout or "{}")
    metrics = {metric["key"]: metric for comparison in run.get("release_comparisons", []) for metric in comparison["metrics"]}
    problems = [check["name"] for check in run.get("checks", []) if check["verdict"] == "fail" or check.get("evidence_missing")]
    if expected := EXPECTED_FAILURES[candidate]:
        metric = metrics.get(expected[0], {})
        functions = [function["name"] for function in metric.get("functions", [])]
        is_right = process.returncode == 1 and metric.get("verdict") == "fail" and functions[:1] == [expected[1]]
    else:
        is_right = process.returncode == 0
    line = f"{candidate} exit {process.returncode} {run.get('total', {}).get('end_seconds', 0):.0f}s"
    for key, scale in ("cpu", 100), ("heap_growth", 1):
        if change := metrics.get(key, {}).get("change"):
            line += f" {key} {scale * change['estimate']:+.1f} [{scale * change['lower']:.1f},{scale * change['upper']:.1f}]"
    print(line if is_right else f"{line} WRONG {problems} {output_directory}", flush=True)
    if is_right and not options.output:
        shutil.rmtree(output_directory)
    return is_right


def run_trials(options: argparse.Namespace) -> bool:
    cores = sorted(os.sched_getaffinity(0))
    free_cores: queue.Queue[list[int]] = queue.Queue()
    for first in range(0, len(cores) - options.cores_per_trial + 1, options.cores_per_trial):
        free_cores.put(cores[first : first + options.cores_per_trial])
    if free_cores.empty():
        sys.exit(f"--cores-per-trial {options.cores_per_trial} exceeds the {len(cores)} available cores")

    def run_on_free_cores(candidate: str) -> bool:
        trial_cores = free_cores.get()
        try:
            return run_trial(options, candidate, trial_cores)
        finally:
            free_cores.put(trial_cores)

    with ThreadPoolExecutor(free_cores.qsize()) as pool:
        results = list(pool.map(run_on_free_cores, options.candidates * options.trials))
    print(f"{sum(results)} of {len(results)} verdicts are right")
    return all(results)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("command", choices=["build", "run"])
    parser.add_argument("directory", type=Path, help="holds the binaries, and the reports of wrong verdicts")
    parser.add_argument("--trials", type=int, default=10, help="runs of each candidate")
    parser.add_argument("--cores-per-trial", type=int, default=3)
    parser.add_argument("--candidates", nargs="+", choices=list(EXPECTED_FAILURES), default=list(EXPECTED_FAILURES))
    parser.add_argument("--scenario", default="examples/scenarios/canary.yaml")
    parser.add_argument("--output", type=Path, help="existing directory that keeps every report")
    options = parser.parse_args()
    options.directory = options.directory.resolve()
    if options.command == "build":
        build_releases(options.directory)
    elif not run_trials(options):
        sys.exit(1)


if __name__ == "__main__":
    main()
