"""Fault injection on real processes, with stock Kafka clients and an independent checker."""
