"""Runs a workload, a roll and a rack failure on separate machines (docs/operating/fleet.md)."""
