"""Record values for tests that need them to occupy the disk although segments are compressed."""

import random

PRINTABLE_CHARACTERS = bytes(ord("!") + index % 94 for index in range(256))
WITHOUT_LINE_BREAKS = bytes.maketrans(b"\n\v\f\r\x1c\x1d\x1e\x85\xe2", b"012345678")


def make_filler_bytes(size: int) -> bytes:
    """Returns incompressible bytes that a consumer prints as one line."""
    return random.randbytes(size).translate(WITHOUT_LINE_BREAKS)


def make_filler_lines(line_count: int, size: int) -> list[str]:
    """Returns distinct lines of size characters, which compress by less than a fifth."""
    generator = random.Random(size)
    return [generator.randbytes(size).translate(PRINTABLE_CHARACTERS).decode()
            for _ in range(line_count)]
