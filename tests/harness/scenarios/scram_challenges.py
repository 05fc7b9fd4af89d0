"""The SCRAM challenges of a node."""


class RawBytes:
    """A field without a size, for the compact encoding that kafka-python lacks."""

    encode = staticmethod(bytes)
