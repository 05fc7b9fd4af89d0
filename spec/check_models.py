#!/usr/bin/python3
"""Check the models exhaustively with Spin, and that every seeded bug has a counterexample."""

import argparse
import os
import re
import subprocess
import sys
import tempfile
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass
from pathlib import Path

MODEL_DIRECTORY = Path(__file__).resolve().parent

CRASHES = "VIEW_COUNT=3 ENTRY_COUNT=2 CRASHES"
LONG_LOGS = "VIEW_COUNT=3 ENTRY_COUNT=3 CRASHES"
LOST_TAIL = "VIEW_COUNT=3 ENTRY_COUNT=2 UNKNOWN_HEADS"
RESTORE = "VIEW_COUNT=3 ENTRY_COUNT=1 RESTORE_IS_DETECTED=1"
ROLLBACK = "VIEW_COUNT=3 ENTRY_COUNT=1 RESTORE_IS_DETECTED=0"
EPOCHS = "RECONFIGURATION VIEW_COUNT=4 EPOCH_VIEW=2 ENTRY_COUNT=2"
EPOCH_RESTORE = "RECONFIGURATION EPOCH_VIEW=2 " + RESTORE
EPOCH_ROLLBACK = "RECONFIGURATION EPOCH_VIEW=2 " + ROLLBACK
EARLY_EPOCH = "RECONFIGURATION EPOCH_VIEW=1 VIEW_COUNT=3 ENTRY_COUNT=2"

CONFIGURATIONS = {
    "crashes": CRASHES,
    "crashes_four_views": "VIEW_COUNT=4 ENTRY_COUNT=1 CRASHES",
    "reconfiguration": EPOCHS,
    "reconfiguration_crashes": EARLY_EPOCH + " LATE_FOUNDER=1 CRASHES",
} | {
    f"{name}_replica{replica}": f"{definitions} FAULTY={replica}"
    for name, definitions in [
        ("lost_tail", LOST_TAIL),
        ("restore", RESTORE),
        ("strict_rollback", ROLLBACK),
        ("reconfiguration_restore", EPOCH_RESTORE),
        ("reconfiguration_strict_rollback", EPOCH_ROLLBACK),
    ]
    for replica in range(3)
}

LARGE_CONFIGURATIONS = {
    "crashes_three_entries": LONG_LOGS,
    "reconfiguration_crashes_view_change": "RECONFIGURATION EPOCH_VIEW=2 " + CRASHES,
    "late_founder_beside_restore": EARLY_EPOCH + " LATE_FOUNDER=1 FAULTY=0 RESTORE_IS_DETECTED=1",
} | {
    f"late_founder_after_strict_rollback_replica{replica}":
        f"{EARLY_EPOCH} LATE_FOUNDER={replica} FAULTY={replica} RESTORE_IS_DETECTED=0"
    for replica in range(2)
} | {
    f"restore_four_views_replica{replica}":
        f"VIEW_COUNT=4 ENTRY_COUNT=1 RESTORE_IS_DETECTED=1 FAULTY={replica}"
    for replica in range(3)
}

SEEDED_BUGS = {
    "BUG_STATE_TRANSFER_OF_2012_PAPER": "VIEW_COUNT=3 ENTRY_COUNT=1",
    "BUG_VOTE_BEFORE_VIEW_IS_DURABLE": CRASHES,
    "BUG_ACKNOWLEDGE_BEFORE_ENTRY_IS_DURABLE": CRASHES,
    "BUG_ACKNOWLEDGE_BEFORE_LOG_VIEW_IS_DURABLE": CRASHES,
    "BUG_LOG_VIEW_IS_DURABLE_BEFORE_LOG": CRASHES,
    "BUG_RESTARTED_PRIMARY_RESUMES_VIEW": CRASHES,
    "BUG_LONGEST_LOG_WINS": CRASHES,
    "BUG_BOOT_TAKES_LONGEST_CHAIN": LONG_LOGS,
    "BUG_RECOVERING_REPLICA_COUNTS_IN_MAJORITY": LOST_TAIL + " FAULTY=1",
    "BUG_STALE_START_VIEW_ENDS_RECOVERY": LOST_TAIL + " FAULTY=1",
    "BUG_VOTE_OF_EARLIER_BOOT_COUNTS": RESTORE + " FAULTY=0",
    "BUG_RESTORED_REPLICA_REUSES_VIEW": RESTORE + " FAULTY=1",
    "BUG_RESTORED_REPLICA_RECOVERS_AT_END_OF_EPOCH": EPOCH_RESTORE + " FAULTY=0",
    "BUG_STRICT_REPLICA_IS_CONFIRMED_AT_END_OF_EPOCH": EPOCH_ROLLBACK + " FAULTY=0",
    "BUG_STRICT_REPLICA_JOINS_ENDED_EPOCH": EPOCH_ROLLBACK + " FAULTY=1",
    "BUG_OLD_DISK_IGNORES_NEXT_MEMBERS": EPOCH_RESTORE + " FAULTY=0",
    "BUG_LATE_FOUNDER_IS_CONFIRMED": EARLY_EPOCH + " LATE_FOUNDER=1 FAULTY=1 RESTORE_IS_DETECTED=0",
    "BUG_STRICT_REPLICA_JOINS_ANY_FRESH_VIEW": ROLLBACK + " FAULTY=2",
    "BUG_NEW_PRIMARY_APPENDS_AFTER_RECONFIGURE": EPOCHS,
    "BUG_EPOCH_STARTS_BEFORE_COMMIT": EPOCHS,
}

THREE = "MEMBER_COUNT=3 VIEW_COUNT=3 ENTRY_COUNT=2"
FIVE = "MEMBER_COUNT=5 VIEW_COUNT=2 ENTRY_COUNT=1"
LEARNER = "MEMBER_COUNT=3 RECONFIGURATION EPOCH_VIEW=2 VIEW_COUNT=4 ENTRY_COUNT=2"
PAIRING = "MEMBER_COUNT=3 VIEW_COUNT=3 ENTRY_COUNT=1"
PAIRED = PAIRING + " RESTORES_NEED_PAIRING"
FIRST_PAIRING = "MEMBER_COUNT=3 VIEW_COUNT=2 ENTRY_COUNT=1 THIRD=2 FAULTY=0"
ATTESTATION = THREE + " FORKS WRONG_ATTESTATION"

# Without FAULTY, every replica may be restored, one after the other.
FRESHNESS_CONFIGURATIONS = {
    "freshness_three_members": THREE,
} | {
    f"freshness_{name}_replica{replica}": f"{definitions} FAULTY={replica}"
    for name, definitions, replicas in [
        ("five_members", FIVE, [0, 1, 2]),
        ("learner", LEARNER, [0, 1, 3]),
        ("no_false_fork", THREE + " FORKS", [0, 2]),
        ("wrong_attestation", ATTESTATION, [0, 2]),
    ]
    for replica in replicas
} | {
    f"freshness_pairing_third{third}_replica{replica}":
        f"{PAIRING} REGISTRATIONS THIRD={third} FAULTY={replica}"
    for third, replica in [(0, 2), (2, 2)]
} | {
    # A third view exceeds the memory limit.
    f"freshness_pairing_two_views_replica{replica}":
        f"MEMBER_COUNT=3 VIEW_COUNT=2 ENTRY_COUNT=1 REGISTRATIONS THIRD=2 FAULTY={replica}"
    for replica in range(2)
} | {
    "freshness_pairing_absent_partner": FIRST_PAIRING + " ABSENT_PARTNER",
}

LARGE_FRESHNESS_CONFIGURATIONS = {
    "freshness_learner_replica2": LEARNER + " FAULTY=2",
    "freshness_pairing_absent_partner_three_views": PAIRED + " ABSENT_PARTNER THIRD=2 FAULTY=0",
    "freshness_no_false_fork_replica1": THREE + " FORKS FAULTY=1",
    "freshness_wrong_attestation_replica1": ATTESTATION + " FAULTY=1",
} | {
    f"freshness_five_members_three_views_replica{replica}":
        f"MEMBER_COUNT=5 VIEW_COUNT=3 ENTRY_COUNT=1 FAULTY={replica}"
    for replica in range(4)
} | {
    f"freshness_five_members_learner_replica{replica}":
        f"MEMBER_COUNT=5 RECONFIGURATION EPOCH_VIEW=1 VIEW_COUNT=3 ENTRY_COUNT=2 FAULTY={replica}"
    for replica in (0, 1, 2, 5)
} | {
    f"freshness_pairing_third{third}_replica{replica}":
        f"{PAIRING} REGISTRATIONS THIRD={third} FAULTY={replica}"
    for third, replica in [(0, 0), (0, 1), (1, 0), (1, 1), (1, 2)]
} | {
    f"freshness_pairing_learner_replica{replica}":
        "MEMBER_COUNT=3 RECONFIGURATION EPOCH_VIEW=1 VIEW_COUNT=3 ENTRY_COUNT=2 "
        f"THIRD=2 FAULTY={replica}"
    for replica in range(2)
}

FRESHNESS_BUGS = {
    "BUG_UNPROVEN_VOTE_COUNTS_IN_MAJORITY": THREE,
    "BUG_UNPROVEN_REPLICA_LEADS_REPORTED_VIEW": THREE,
    "BUG_PROOF_NEEDS_ONLY_A_BARE_MAJORITY": THREE,
    "BUG_FRESH_BEFORE_LOG_IS_DURABLE": THREE,
    "BUG_STRICT_QUORUM_IGNORES_ITS_HIGHEST_LOG": THREE,
    "BUG_VOTE_NEEDS_NO_OBSERVER": FIVE + " FAULTY=2",
    "BUG_LEARNER_IS_FRESH_IN_ANY_VIEW": LEARNER + " FAULTY=3",
    "BUG_FRESH_AT_END_OF_EPOCH": LEARNER + " FAULTY=1",
    "BUG_VIEW_REPLACES_COMMITTED_ENTRIES": ATTESTATION + " FAULTY=2",
    "BUG_CATCH_UP_SKIPS_ANCESTRY": ATTESTATION + " FAULTY=2",
    "BUG_SHORTER_START_VIEW_PROVES_FORK": THREE + " FORKS FAULTY=2",
    "BUG_PAIRED_REPLICA_JOINS_VIEW_OF_THIRD": PAIRED + " THIRD=1 FAULTY=2",
    "BUG_PAIRED_PRIMARY_COUNTS_THIRD": FIRST_PAIRING,
    "BUG_PAIRED_REPLICA_LACKS_COMMITS": FIRST_PAIRING,
    "BUG_PROMISE_ENDS_WITHOUT_RELEASE": PAIRED + " THIRD=2 FAULTY=0",
    "BUG_COVERED_VOTE_COUNTS_AFTER_RELEASE": PAIRED + " THIRD=0 FAULTY=2",
    "BUG_COVER_IGNORES_REGISTRATION": PAIRED + " REGISTRATIONS THIRD=2 FAULTY=0",
    "BUG_RESTARTED_PARTNER_COVERS": PAIRED + " ABSENT_PARTNER THIRD=2 FAULTY=0",
    "BUG_OLD_DISK_IGNORES_FORGOTTEN_PROMISE": PAIRED + " THIRD=1 FAULTY=2",
}

WAL_CONFIGURATIONS = {
    "wal_power_loss": "",
    "wal_damage": "DAMAGE",
    "wal_lost_write": "LOST_WRITE",
}

WAL_BUGS = {
    "BUG_DURABLE_BEFORE_COPY": "DAMAGE",
    "BUG_DURABLE_BEFORE_END_BLOCK": "DAMAGE",
    "BUG_DURABLE_OUT_OF_ORDER": "DAMAGE",
    "BUG_BOOT_IGNORES_DAMAGED_COPY": "DAMAGE",
    "BUG_BOOT_IGNORES_OLD_COPY": "",
    "BUG_COPY_HAS_NO_PARITY": "",
}

SAVED_WITNESS_CONFIGURATIONS = {
    "saved_witness_control_arbiter": "ARBITER=CONTROL",
    "saved_witness_peer_arbiter": "ARBITER=0",
}

SAVED_WITNESS_BUGS = {
    "BUG_SAVED_WITNESS_OUTLASTS_A_BOOT": "ARBITER=CONTROL",
    "BUG_SAVED_WITNESS_NEEDS_NO_PEER": "ARBITER=CONTROL",
    "BUG_SAVING_KEEPS_THE_WITNESS": "ARBITER=CONTROL",
    "BUG_SAVED_WITNESS_TRUSTS_A_RESTARTED_PEER": "ARBITER=0",
    "BUG_SAVED_WITNESS_HAS_TWO_ARBITERS": "ARBITER=CONTROL",
}

TRANSACTION_BUGS = dict.fromkeys(["BUG_NO_FENCE", "BUG_ANY_RETRY_IS_PROOF",
                                  "BUG_ABORT_KEEPS_CONNECTION", "BUG_UPDATE_HAS_NO_NUMBER",
                                  "BUG_PIPELINED_HANDSHAKE_IS_PROOF"], "")
TRANSACTION_BUGS["BUG_STORED_OFFSETS_KEEP_CONNECTION"] = "OFFSETS=1"
TRANSACTION_BUGS["BUG_LOSS_FENCES_NOBODY"] = "LOSS=1"
TRANSACTION_BUGS["BUG_LOSS_KEEPS_LAST_COMMIT"] = "LOSS=1"
TRANSACTION_CONFIGURATIONS = {"transactions": "", "offsets": "OFFSETS=1", "loss": "LOSS=1"}


@dataclass(frozen=True)
class Check:
    model: str
    name: str
    definitions: str
    expects_violation: bool


def run_verifier(check: Check) -> str:
    """Generate, compile and run the verifier, and return its output or that of the failed step."""
    definitions = [f"-D{definition}" for definition in check.definitions.split()]
    # A search that stops at a counterexample takes less time than optimizing its verifier.
    level = "-O0" if check.expects_violation else "-O1"
    commands = [
        ["spin", *definitions, "-a", str(MODEL_DIRECTORY / check.model)],
        ["gcc", level, "-w", "-DSAFETY", "-DNOREDUCE", "-DMEMLIM=4096", "-o", "pan", "pan.c"],
        # -E: a run ends when it has used all views and entries, which is not a deadlock.
        ["./pan", "-E", "-n", "-m100000", "-w22"],
    ]
    with tempfile.TemporaryDirectory(prefix="vrlog-spin-") as directory:
        for command in commands:
            result = subprocess.run(command, cwd=directory, capture_output=True, text=True)
            if result.returncode != 0:
                break
    return result.stdout + result.stderr


def run_check(check: Check) -> bool:
    """Print one result line, and return whether the result is the expected one."""
    start_time = time.monotonic()
    output = run_verifier(check)
    if check.expects_violation:
        has_passed = "assertion violated" in output and "invalid array index" not in output
    else:
        is_complete = not re.search("Search not completed|max search depth too small", output)
        has_passed = is_complete and "errors: 0" in output
    state_count = re.search(r"(\S+) states, stored", output)
    if not has_passed or state_count is None:
        print(f"FAILED {check.name} ({check.definitions})\n{output}", flush=True)
        return False
    verdict = "counterexample" if check.expects_violation else "safe"
    seconds = time.monotonic() - start_time
    print(f"{check.name:<46} {verdict:<14} {state_count[1]:>9} states {seconds:5.1f} s", flush=True)
    return True


def list_checks(model: str, configurations: dict[str, str], bugs: dict[str, str]) -> list[Check]:
    checks = [Check(model, name, defined, False) for name, defined in configurations.items()]
    return checks + [Check(model, bug, f"{defined} {bug}", True) for bug, defined in bugs.items()]


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pattern", nargs="?", default="", help="run the checks that contain this")
    parser.add_argument("--large", action="store_true", help="add searches of up to 4 GiB each")
    parser.add_argument("--jobs", type=int, default=min(8, len(os.sched_getaffinity(0))))
    arguments = parser.parse_args()
    checks = list_checks("vsr.pml", CONFIGURATIONS, SEEDED_BUGS)
    checks += list_checks("freshness.pml", FRESHNESS_CONFIGURATIONS, FRESHNESS_BUGS)
    checks += list_checks("wal_copies.pml", WAL_CONFIGURATIONS, WAL_BUGS)
    checks += list_checks("saved_witness.pml", SAVED_WITNESS_CONFIGURATIONS, SAVED_WITNESS_BUGS)
    checks += list_checks("transactions.pml", TRANSACTION_CONFIGURATIONS, TRANSACTION_BUGS)
    if arguments.large:
        checks += list_checks("vsr.pml", LARGE_CONFIGURATIONS, {})
        checks += list_checks("freshness.pml", LARGE_FRESHNESS_CONFIGURATIONS, {})
    checks = [check for check in checks if arguments.pattern in f"{check.model} {check.name}"]
    if not checks:
        parser.error(f"no check's name contains pattern={arguments.pattern!r}")
    with ThreadPoolExecutor(arguments.jobs) as executor:
        results = list(executor.map(run_check, checks))
    print(f"{sum(results)} of {len(results)} checks passed")
    return 0 if all(results) else 1


if __name__ == "__main__":
    sys.exit(main())
