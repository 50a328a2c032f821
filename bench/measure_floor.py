#!/usr/bin/env python3
"""Prints the median time of a 4 KiB direct write with fdatasync under TMPDIR, and of a loopback TCP round trip (Linux)."""
import mmap
import os
import socket
import statistics
import tempfile
import time

BLOCK_SIZE = 4096
MESSAGE_SIZE = 200
SAMPLE_COUNT = 1000


def measure_median_us(operation):
    durations_ns = []
    for index in range(SAMPLE_COUNT):
        start_ns = time.perf_counter_ns()
        operation(index)
        durations_ns.append(time.perf_counter_ns() - start_ns)
    return statistics.median(durations_ns) / 1000


def measure_sync_us():
    with tempfile.NamedTemporaryFile() as file:
        # The log also overwrites allocated blocks, so its syncs write no metadata.
        file.write(bytes(BLOCK_SIZE * SAMPLE_COUNT))
        file.flush()
        os.fsync(file.fileno())
        descriptor = os.open(file.name, os.O_WRONLY | os.O_DIRECT)
        aligned_block = mmap.mmap(-1, BLOCK_SIZE)
        aligned_block.write(os.urandom(BLOCK_SIZE))

        def sync_block(index):
            os.pwrite(descriptor, aligned_block, index * BLOCK_SIZE)
            os.fdatasync(descriptor)

        median_us = measure_median_us(sync_block)
        os.close(descriptor)
        return median_us


def measure_round_trip_us():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        if os.fork() == 0:
            connection, _ = listener.accept()
            while message := connection.recv(MESSAGE_SIZE):
                connection.sendall(message)
            os._exit(0)
        with socket.create_connection(listener.getsockname()) as connection:

            def exchange_message(_):
                connection.sendall(bytes(MESSAGE_SIZE))
                connection.recv(MESSAGE_SIZE, socket.MSG_WAITALL)

            median_us = measure_median_us(exchange_message)
    os.wait()
    return median_us


if __name__ == "__main__":
    print(f"sync {measure_sync_us():.0f} us, round trip {measure_round_trip_us():.0f} us")
