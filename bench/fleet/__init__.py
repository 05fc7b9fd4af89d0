"""Runs the reference workload, a roll and a rack failure on separate machines (docs/fleet.md)."""
