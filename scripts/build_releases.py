"""Builds releases of releases.toml from their commits into build/releases/<version>/vrlog."""

import argparse
import hashlib
import shutil
import subprocess
import sys
import tomllib
from pathlib import Path

# With the Makefile's CCACHE_BASEDIR, an object is compiled once for the checkout and all releases
# in which its sources are equal.
SOURCE_DIRECTORY = Path("build/release-source")


def run_in_source(*command: str, input_bytes: bytes = b"") -> None:
    subprocess.run(command, input=input_bytes, cwd=SOURCE_DIRECTORY, check=True)


def extract_commit(commit: str) -> None:
    archive = subprocess.run(["git", "archive", commit], stdout=subprocess.PIPE)
    if archive.returncode != 0:
        sys.exit(f"commit={commit} of releases.toml is missing; run `git fetch --unshallow`")
    shutil.rmtree(SOURCE_DIRECTORY, ignore_errors=True)
    SOURCE_DIRECTORY.mkdir(parents=True)
    run_in_source("tar", "--extract", input_bytes=archive.stdout)
    run_in_source("cmake", "--preset", "release", "--log-level=WARNING")


def build_binary(output_path: Path, job_count: str) -> None:
    run_in_source("cmake", "--build", "build/release", "--parallel", job_count, "--target", "vrlog")
    output_path.parent.mkdir(parents=True, exist_ok=True)
    (SOURCE_DIRECTORY / "build/release/vrlog").replace(output_path)


def build_release(commit: str, patches: dict[Path, bytes], job_count: str) -> None:
    """patches holds the patch, which may be empty, for each binary to build."""
    is_extracted = False
    for output_path, patch in patches.items():
        stamp_path = output_path.with_suffix(".source")
        stamp = f"{commit} {hashlib.sha256(patch).hexdigest()}"
        if output_path.exists() and stamp_path.exists() and stamp_path.read_text() == stamp:
            continue
        if not is_extracted:
            extract_commit(commit)
            is_extracted = True
        run_in_source("patch", "--strip=1", input_bytes=patch)
        build_binary(output_path, job_count)
        run_in_source("patch", "--strip=1", "--reverse", input_bytes=patch)
        stamp_path.write_text(stamp)
    shutil.rmtree(SOURCE_DIRECTORY, ignore_errors=True)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("job_count")
    parser.add_argument("versions", nargs="*", metavar="VERSION", help="default: every release")
    parser.add_argument("--patches", type=Path, metavar="DIRECTORY",
                        help="also build DIRECTORY/<version>/<name>.patch as vrlog-<name>")
    arguments = parser.parse_args()
    commits = {release["version"]: release["commit"]
               for release in tomllib.loads(Path("releases.toml").read_text())["release"]}
    if unknown_versions := sorted(set(arguments.versions) - commits.keys()):
        parser.error(f"releases.toml lacks versions={unknown_versions}")
    for version in arguments.versions or commits:
        output_directory = Path("build/releases", version)
        patches = {output_directory / "vrlog": b""}
        if arguments.patches:
            for path in sorted(arguments.patches.glob(f"{version}/*.patch")):
                patches[output_directory / f"vrlog-{path.stem}"] = path.read_bytes()
        build_release(commits[version], patches, arguments.job_count)


if __name__ == "__main__":
    main()
