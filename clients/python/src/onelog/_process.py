"""The identity of the process, to which a session, a thread and a socket belong."""

import os

_fork_count = 0


def _count_fork() -> None:
    global _fork_count
    _fork_count += 1


if hasattr(os, "register_at_fork"):
    os.register_at_fork(after_in_child=_count_fork)


def get_process_identity() -> tuple[int, int]:
    """A descendant can have the process ID of an ancestor, and a fork in C runs no handler, so both values count."""
    return os.getpid(), _fork_count
