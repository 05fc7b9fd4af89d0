"""Separates the check of a bug's symptom from the set-up of its test."""

import contextlib
from collections.abc import Iterator


class SymptomError(AssertionError):
    """The only failure that the marker known_bug expects."""


@contextlib.contextmanager
def check_symptom() -> Iterator[None]:
    """Encloses the assertions that fail while a bug exists, and no step of the set-up."""
    try:
        yield
    except AssertionError as error:
        raise SymptomError(*error.args) from error
