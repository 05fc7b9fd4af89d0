"""Short runs of the random faults."""

from harness.faults.soak import MIN_ROUND_COUNT, run_soak


def test_promises_hold_under_random_faults(tmp_path):
    report = run_soak(tmp_path / "soak", duration=0, seed=1, binaries=[], has_features=False)
    assert report["round_count"] == MIN_ROUND_COUNT
    assert {"roll", "damage", "cut_power"} <= set(report["fault_counts"])


def test_features_of_format_8_survive_random_faults(tmp_path):
    report = run_soak(tmp_path / "soak", duration=0, seed=1, binaries=[], min_round_count=4)
    assert {"damage", "cut_power", "fleet_roll", "unbalance"} <= set(report["fault_counts"])
    assert report["transaction_counts"]["abandoned_transactions"] == 4
    assert report["transaction_counts"]["committed_transactions"] > 0
