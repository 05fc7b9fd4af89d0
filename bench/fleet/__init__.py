"""Runs a workload, a roll and a rack failure on separate machines (docs/reference/fleet.md)."""
