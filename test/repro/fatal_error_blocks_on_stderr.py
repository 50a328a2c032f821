"""Promise: a blocked standard error does not delay a node, so a supervisor can restart one that has crashed.

Standard error is a full socket. SIGABRT takes the Go runtime's path of a panic or a fatal error: print the stacks, then exit.
Expected: the process exits within 15 s. --control leaves room in the socket.
"""
import contextlib
import signal
import socket

from known_fleet import IS_CONTROL, Fleet, poll_until, run_main


def main():
    with Fleet(1) as fleet:
        reader, writer = socket.socketpair()
        with contextlib.suppress(BlockingIOError):
            while not IS_CONTROL:
                writer.send(bytes(4096), socket.MSG_DONTWAIT)
        fleet.start_node(1, stderr=writer)
        fleet.create_cluster(replica_count=1)
        fleet.increment_key([1], "balance")
        fleet.send_signal([1], signal.SIGABRT)
        has_exited = poll_until(lambda: fleet.processes[1].poll() is not None, 15)
        return not has_exited, f"expected an exit, got {'an exit' if has_exited else 'a process that runs after 15 s'}; /healthz gives {fleet.send_request(1, 'GET', '/healthz')[0]}"


run_main(main)
