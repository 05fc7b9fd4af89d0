"""A short run of the random faults."""

from harness.faults.soak import MIN_ROUND_COUNT, run_soak


def test_promises_hold_under_random_faults(tmp_path):
    report = run_soak(tmp_path / "soak", duration=0, seed=1, binaries=[])
    assert report["round_count"] == MIN_ROUND_COUNT
    assert {"roll", "damage", "cut_power"} <= set(report["fault_counts"])
