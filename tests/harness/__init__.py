"""Helpers that drive real vrlog processes from tests. tests/conftest.py has the fixtures."""
