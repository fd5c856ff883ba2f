"""The two ways in which the journal or the object store gives no answer.

A caller that only reports the failure catches `StorageError`. One that waits or repeats the call
catches `OutageError`, because damage does not pass.
"""


class StorageError(Exception):
    """Stored data could not be read or written. That never means that it is absent."""


class OutageError(StorageError):
    """A store did not answer. A later call may succeed, and a write may still be applied."""


class DamagedDataError(StorageError):
    """A store has answered with data that cannot be used. That fails only what is in this data."""
