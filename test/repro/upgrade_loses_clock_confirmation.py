"""A rolling upgrade from 992f56b7 makes a running cluster follow wrong wall clocks for new TTLs.

All wall clocks step one hour ahead, which a running cluster ignores. The nodes are then upgraded one at a time.
Expected: a record with a TTL of 1 s is absent after 13 s. With --control, the nodes run this release from the start, and are only restarted.

Only the child processes' wall clocks are shifted, in their private copies of the vDSO. That needs x86-64 Linux.
"""
import ctypes
import os
import signal
import struct
import time
from typing import Any

from cluster import BINARY, build_release
from known_fleet import IS_CONTROL, Fleet, log_step, require_setup, run_main

STEP_S, WAIT_S = 3600, 13
PTRACE_TRACEME, PTRACE_DETACH = 0, 17
STUB_DISTANCE_FROM_END = 32
LIBC = ctypes.CDLL(None, use_errno=True)
LIBC.ptrace.argtypes = [ctypes.c_long, ctypes.c_long, ctypes.c_void_p, ctypes.c_void_p]


def find_vdso(pid: int) -> tuple[int, int]:
    with open(f"/proc/{pid}/maps") as file:
        start, end = next(line for line in file if "[vdso]" in line).split()[0].split("-")
    return int(start, 16), int(end, 16)


def write_memory(pid: int, address: int, data: bytes) -> None:
    with open(f"/proc/{pid}/mem", "r+b", buffering=0) as memory:
        memory.seek(address)
        memory.write(data)


def write_clock_stub(pid: int, offset_s: int) -> None:
    """mov eax, 228; syscall; cmp edi, CLOCK_REALTIME; ja +7; add qword [rsi], offset_s; ret"""
    stub = bytes.fromhex("b8e40000000f0583ff007707488106") + struct.pack("<i", offset_s) + b"\xc3"
    write_memory(pid, find_vdso(pid)[1] - STUB_DISTANCE_FROM_END, stub)


class ShiftedClockFleet(Fleet):
    offset_s = 0

    def start_node(self, node_id: int, name: Any = None, binary: Any = None, **options: Any) -> None:
        # Without MALLOC_ARENA_MAX a server executes itself again, which discards the patched vDSO.
        super().start_node(node_id, name, binary, env={**self.environment, "MALLOC_ARENA_MAX": "1"},
                           preexec_fn=lambda: LIBC.ptrace(PTRACE_TRACEME, 0, None, None), **options)
        pid = self.processes[node_id].pid
        os.waitpid(pid, 0)
        function = ctypes.CDLL("linux-vdso.so.1", mode=os.RTLD_NOLOAD)["__vdso_clock_gettime"]
        start, end = find_vdso(pid)
        entry_address = start + (ctypes.cast(function, ctypes.c_void_p).value or 0) - find_vdso(os.getpid())[0]
        write_clock_stub(pid, self.offset_s)
        write_memory(pid, entry_address, b"\xe9" + struct.pack("<i", end - STUB_DISTANCE_FROM_END - entry_address - 5))
        LIBC.ptrace(PTRACE_DETACH, pid, None, None)

    def set_clock_offset(self, offset_s: int) -> None:
        self.offset_s = offset_s
        for process in self.processes.values():
            write_clock_stub(process.pid, offset_s)


def main() -> tuple[bool, str]:
    with ShiftedClockFleet(3, binary=BINARY if IS_CONTROL else build_release("992f56b7")) as fleet:
        assert isinstance(fleet, ShiftedClockFleet)
        fleet.create_cluster(shard_count=2, replica_count=3)
        time.sleep(3)
        fleet.set_clock_offset(STEP_S)
        time.sleep(4)
        fleet.binary = BINARY
        for node_id in fleet.node_ids:
            fleet.kill_nodes([node_id], signal.SIGTERM)
            fleet.start_node(node_id)
            fleet.wait_until_healthy()
            time.sleep(2)
        log_step(f"awaits_accept_clock: {[node.get('awaits_accept_clock', False) for node in fleet.get_status()['nodes']]}")
        require_setup(fleet.send_until_definite(fleet.node_ids, "PUT", "/v1/kv/token?ttl=1s", b"1")[0] == 200, "the put has failed")
        time.sleep(WAIT_S)
        status = fleet.send_until_definite(fleet.node_ids, "GET", "/v1/kv/token")[0]
        require_setup(status in (200, 404), f"the get has the status {status}")
        return status == 200, f"expected the status 404 {WAIT_S} s after a put with a TTL of 1 s, got {status}"


run_main(main)
