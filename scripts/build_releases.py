"""Builds each release of releases.toml from its commit into build/releases/<version>/vrlog."""

import shutil
import subprocess
import sys
import tomllib
from pathlib import Path


def build_release(version: str, commit: str, job_count: str) -> None:
    output_directory = Path("build/releases", version)
    commit_path = output_directory / "commit"
    if commit_path.exists() and commit_path.read_text() == commit:
        return
    archive = subprocess.run(["git", "archive", commit], stdout=subprocess.PIPE)
    if archive.returncode != 0:
        sys.exit(f"commit={commit} of release {version} is missing; run `git fetch --unshallow`")
    # One path for all releases lets ccache reuse the objects that did not change between them.
    source_directory = Path("build/release-source")
    shutil.rmtree(source_directory, ignore_errors=True)
    source_directory.mkdir(parents=True)
    subprocess.run(["tar", "--extract"], input=archive.stdout, cwd=source_directory, check=True)
    for arguments in (["--preset", "release", "--log-level=WARNING"],
                      ["--build", "build/release", "--parallel", job_count, "--target", "vrlog"]):
        subprocess.run(["cmake", *arguments], cwd=source_directory, check=True)
    output_directory.mkdir(parents=True, exist_ok=True)
    (source_directory / "build/release/vrlog").replace(output_directory / "vrlog")
    commit_path.write_text(commit)
    shutil.rmtree(source_directory)


if __name__ == "__main__":
    for release in tomllib.loads(Path("releases.toml").read_text()).get("release", []):
        build_release(release["version"], release["commit"], job_count=sys.argv[1])
