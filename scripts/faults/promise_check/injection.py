"""The faults that the CLI cannot inject: a release with a wrong ledger, a second build, and a restored or damaged disk."""

import json
import pathlib
import shutil
import subprocess

REPOSITORY_ROOT = pathlib.Path(__file__).resolve().parents[3]
RULES_PATH = REPOSITORY_ROOT / "internal/payments/ledger/rules.go"
CORRECT_STATEMENT, FAULTY_STATEMENT = "return chain.InsufficientFunds", "return chain.Accepted"


def build_binary(output_directory: pathlib.Path, build_flag: str) -> pathlib.Path:
    binary_path = output_directory / "snownet"
    subprocess.run(["go", "build", build_flag, "-o", binary_path, "./cmd/snownet"], cwd=REPOSITORY_ROOT, check=True)
    return binary_path


def build_faulty_release(output_directory: pathlib.Path) -> pathlib.Path:
    """Builds this repository with a ledger that calls an overdraft accepted, and returns the binary's path."""
    source = RULES_PATH.read_text()
    if (match_count := source.count(CORRECT_STATEMENT)) != 1:
        raise RuntimeError(f"{RULES_PATH} has {CORRECT_STATEMENT!r} {match_count} times, expected 1")
    source_path, overlay_path = output_directory / "rules.go", output_directory / "overlay.json"
    source_path.write_text(source.replace(CORRECT_STATEMENT, FAULTY_STATEMENT))
    overlay_path.write_text(json.dumps({"Replace": {str(RULES_PATH): str(source_path)}}))
    return build_binary(output_directory, f"-overlay={overlay_path}")


def build_next_release(output_directory: pathlib.Path) -> pathlib.Path:
    """Builds this repository into a binary with other bytes, so that it takes no signature verdict of the first."""
    return build_binary(output_directory, "-ldflags=-s -buildid=next")


def back_up_directories(directories: list[pathlib.Path], backup_directory: pathlib.Path) -> None:
    for index, directory in enumerate(directories):
        shutil.copytree(directory, backup_directory / str(index))


def restore_directories(directories: list[pathlib.Path], backup_directory: pathlib.Path) -> None:
    """Replaces directories with the copies that back_up_directories made of the same list."""
    for index, directory in enumerate(directories):
        shutil.rmtree(directory)
        shutil.move(backup_directory / str(index), directory)
    backup_directory.rmdir()


def damage_log(data_directory: pathlib.Path, truncates: bool) -> None:
    """Cuts the longest log segment in the middle of its records, or else inverts the byte there."""
    path = max(data_directory.glob("log/*.log"), key=lambda segment: len(segment.read_bytes().rstrip(b"\0")))
    data = bytearray(path.read_bytes())
    middle = len(data.rstrip(b"\0")) // 2
    data[middle] ^= 0xFF
    path.write_bytes(data[:middle] if truncates else data)
