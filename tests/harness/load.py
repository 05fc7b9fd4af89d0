"""Background load from vrlog-bench, with a checked history."""

import json
import subprocess
import tempfile
from pathlib import Path
from typing import Any

from harness.cluster import Cluster
from harness.commands import VRLOG_BENCH, run_command, wait_until

# Flags for a test that counts client errors. Stock clients have no shorter timeout for a former
# leader, and that of vrlog-bench would count a busy machine as an error.
STOCK_TIMEOUTS = {"request_timeout": "10s", "former_leader_timeout": "10s"}


class Load:
    """Appends and tails from __enter__ until finish_and_check:

        with Load(cluster, "events", rate=5000) as load:
            cluster.run_dev("kill", 1)
            load.wait_for_progress()
            report = load.finish_and_check()
    """

    def __init__(self, cluster: Cluster, topic: str, binary: Path = VRLOG_BENCH,
                 **flags: object) -> None:
        """flags are options of `vrlog-bench run`, with underscores instead of hyphens."""
        self.cluster = cluster
        self.topic = topic
        self.directory = Path(tempfile.mkdtemp(prefix="load-", dir=cluster.directory))
        self.log_path = self.directory / "bench.log"
        self.history_path = self.directory / "run.history"
        self.target = ["--bootstrap", cluster.bootstrap, "--topic", topic]
        flags = {"rate": 2000, "duration": "0s", "max_batch": 100, "drain_timeout": "120s",
                 "history": self.history_path, **flags}
        self.command = [str(binary), "run", *self.target, "--json",
                        *(f"--{name.replace('_', '-')}={value}" for name, value in flags.items())]

    def __enter__(self) -> "Load":
        with self.log_path.open("w") as log:
            self.process = subprocess.Popen(self.command, stdout=subprocess.PIPE, stderr=log)
        try:
            wait_until(self.has_started, "vrlog-bench to start")
        except BaseException:
            self.__exit__()
            raise
        return self

    def __exit__(self, *_: object) -> None:
        self.process.kill()
        self.process.wait()

    def has_started(self) -> bool:
        has_exited = self.process.poll() is not None
        log = self.log_path.read_text()
        assert "load started" in log or not has_exited, log
        return "load started" in log

    def wait_for_progress(self, record_count: int = 500) -> None:
        """Returns once record_count more records are committed."""
        self.cluster.consume_lines(self.topic, "--from=latest", "--follow", "--count", record_count)

    def finish_and_check(self) -> Any:
        """Stops the load, reads the topic again, asserts that the merged history has no violation
        and no failed append, and returns the report of the run."""
        self.process.terminate()
        output, _ = self.process.communicate(timeout=300)
        assert output, self.log_path.read_text()[-4000:]
        report = json.loads(output)
        assert report["ok"], (report["error"], report["check"], report["total"])
        assert report["total"]["acknowledged_count"] > 0
        read_history_path = self.directory / "read.history"
        run_command(VRLOG_BENCH, "read", *self.target, "--history", read_history_path)
        run_command(VRLOG_BENCH, "check", self.history_path, read_history_path)
        return report
