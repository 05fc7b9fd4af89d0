"""A short run of the random old disks, and proof that it can fail."""

import random

import pytest

from harness.commands import wait_until
from harness.faults.old_disk_campaign import Scenario, generate_scenario, run_campaign

SCENARIO = Scenario(restored_id=1, lagging_ids=[3], current_ids=[2])


def test_promises_hold_with_random_old_disks(tmp_path):
    generator = random.Random(2)
    with run_campaign(tmp_path / "campaign") as campaign:
        for scenario in (SCENARIO, *(generate_scenario(generator, 3, 3) for _ in range(2))):
            campaign.run_scenario(scenario)


def test_campaign_finds_the_reused_offsets_of_a_majority_cold_start(tmp_path):
    with (pytest.raises(AssertionError, match="find_reused_offsets"),
          run_campaign(tmp_path / "campaign", cold_start_quorum="majority") as campaign,
          campaign.form_old_majority(SCENARIO)):
        wait_until(lambda: campaign.workload.try_append(3), "an acknowledgement")
        raise AssertionError("the old majority has acknowledged a record")
