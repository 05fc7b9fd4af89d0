"""Measures the roofline, vrlog and NATS JetStream side by side on one machine."""
