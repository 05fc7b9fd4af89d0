"""The old-disk campaign for nodes with three disks, whose layout changes after each backup."""

import contextlib
import signal
import subprocess
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

import tomllib

from harness.commands import VRLOG, run_command
from harness.faults import node_faults, old_disk_campaign
from harness.faults.backups import Backup
from harness.faults.cluster import run_cluster
from harness.faults.node_volumes import DIRECTORY_NAMES, NodeVolumes, mount_volumes
from harness.faults.old_disk_campaign import Campaign, Scenario, run_workload
from harness.reboot import list_witness_files

LAYOUT_CHANGES = ["none", "reshard", "interrupted_reshard", "shuffle", "remount", "unmount",
                  "replace"]


class VolumeCampaign(Campaign):
    volumes: dict[int, NodeVolumes]
    # The result of list_paths at the last backup. self.backups is keyed by disk index.
    backup_paths: list[Path]

    def choose_action(self, step: str, actions: list[str]) -> str:
        action = self.generator.choice(actions)
        self.counts[f"{step}: {action}"] += 1
        print(f"  {step}: {action}", flush=True)
        return action

    def clear_witnesses(self, node_id: int) -> None:
        for directory in self.volumes[node_id].list_paths():
            for path in list_witness_files(directory):
                path.unlink()

    @contextlib.contextmanager
    def lose_unsynced_writes(self, node_id: int) -> Iterator[None]:
        """The block must end the node's process."""
        disks = self.volumes[node_id].list_mounted_disks()
        for disk in disks:
            disk.shut_down()
        yield
        for disk in disks:
            disk.unmount()
            disk.mount()
        self.clear_witnesses(node_id)

    @contextlib.contextmanager
    def cut_power(self, node_ids: list[int]) -> Iterator[None]:
        node_faults.send_signal(self.cluster, node_ids, signal.SIGSTOP)
        for node_id in node_ids:
            with self.lose_unsynced_writes(node_id):
                self.cluster.run_dev("kill", node_id)
        yield
        self.cluster.start_nodes(node_ids)

    def inject_outage(self, name: str,
                      node_ids: list[int]) -> contextlib.AbstractContextManager[None]:
        if name == "power":
            return self.cut_power(node_ids)
        return super().inject_outage(name, node_ids)

    def interrupt_resharding(self, node_id: int) -> None:
        """Boots the node, and ends it when a random step of the change shows on a random disk."""
        volumes = self.volumes[node_id]
        path = self.generator.choice(volumes.list_mounted_disks()).mount_point
        steps: list[Callable[[], bool]] = [
            (path / "resharding").exists, (path / "shard-0/superseded").exists,
            lambda: not (path / "shard-0/superseded").exists()]
        with (volumes.config_path.with_name("node.log").open("a") as log,
              subprocess.Popen([VRLOG, "node", "start", "--config", volumes.config_path],
                               stdout=log, stderr=log) as process,
              contextlib.ExitStack() as power_loss):
            deadline = time.monotonic() + 10
            for is_reached in steps[:self.generator.randint(1, len(steps))]:
                while not is_reached() and process.poll() is None and time.monotonic() < deadline:
                    time.sleep(0.0002)
            process.send_signal(signal.SIGSTOP)
            if self.choose_action("interruption", ["kill", "power"]) == "power":
                power_loss.enter_context(self.lose_unsynced_writes(node_id))
            process.kill()
            process.wait()

    def change_layout(self, node_id: int, change: str) -> None:
        """Requires a stopped node. change is one of LAYOUT_CHANGES."""
        volumes = self.volumes[node_id]
        disk = self.generator.choice(volumes.disks)
        paths = volumes.list_paths()
        match change:
            case "reshard" | "interrupted_reshard":
                shard_count = int(tomllib.loads(volumes.config_path.read_text())["shard_count"])
                volumes.replace_setting("shard_count",
                                        self.generator.choice(sorted({1, 2, 3} - {shard_count})))
                if change == "interrupted_reshard":
                    self.interrupt_resharding(node_id)
            case "shuffle":
                volumes.assign_paths(self.generator.sample(paths, len(paths)))
            case "remount":
                volumes.move_to_spare_path(disk)
            case "unmount":
                disk.unmount()
            case "replace":
                volumes.replace_disk(disk)

    def take_backup(self, scenario: Scenario) -> None:
        node_id = scenario.restored_id
        volumes = self.volumes[node_id]
        self.delete_backups()
        self.backup_paths = volumes.list_paths()
        with self.inject_outage(scenario.backup_outage, [node_id]):
            for index in self.generator.choices(range(len(volumes.disks)),
                                                k=self.generator.choice([1, 1, 2, 9])):
                disk = volumes.disks[index]
                self.backups[index] = Backup(disk.mount_point, scenario.method, disk,
                                             f"backup-{index}", scenario.backup_outage == "none")
        print("  backups:", *(backup.data_directory.name for backup in self.backups.values()))
        self.cluster.wait_until_recovered()
        change = self.choose_action("after the backup", [*LAYOUT_CHANGES, "fail"])
        if change == "fail":
            self.generator.choice(volumes.disks).shut_down()
            time.sleep(2)
        elif change != "none":
            with node_faults.kill_nodes(self.cluster, [node_id]):
                self.change_layout(node_id, change)

    def restore_node(self, scenario: Scenario) -> None:
        node_id = scenario.restored_id
        volumes = self.volumes[node_id]
        with node_faults.kill_nodes(self.cluster, [node_id]):
            volumes.assign_paths(self.backup_paths)
            for backup in self.backups.values():
                backup.restore_data()
                run_command("sync", "--file-system", backup.data_directory)
            if scenario.is_rebooted:
                self.clear_witnesses(node_id)
            self.change_layout(node_id, self.choose_action("with the restore",
                                                           [*LAYOUT_CHANGES, *["none"] * 4]))

    def wait_for_recovery(self, scenario: Scenario) -> None:
        super().wait_for_recovery(scenario)
        volumes = self.volumes[scenario.restored_id]
        if volumes.list_mounted_disks() != volumes.disks:
            with node_faults.kill_nodes(self.cluster, [scenario.restored_id]):
                volumes.mount_disks()
            self.cluster.wait_until_recovered()


@contextlib.contextmanager
def run_campaign(directory: Path, node_count: int = 3, replica_count: int = 3, seed: int = 0,
                 **options: Any) -> Iterator[Campaign]:
    """Like old_disk_campaign.run_campaign."""
    options |= {"data_directories": ",".join(DIRECTORY_NAMES), "shard_count": 2}
    with contextlib.ExitStack() as cleanup:
        volumes = {node_id: cleanup.enter_context(mount_volumes(directory / f"node-{node_id}",
                                                                2 << 30))
                   for node_id in range(1, node_count + 1)}
        cluster = cleanup.enter_context(
            run_cluster(directory, node_count, has_private_network=True, **options))
        workload = cleanup.enter_context(run_workload(cluster, replica_count, seed))
        campaign = VolumeCampaign(cluster, workload, replica_count, seed)
        campaign.volumes = volumes
        cleanup.callback(campaign.delete_backups)
        yield campaign


if __name__ == "__main__":
    old_disk_campaign.main(run_campaign)
