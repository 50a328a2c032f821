"""A fleet whose nodes have shifted wall clocks, in their private copies of the vDSO. That needs x86-64 Linux."""
import ctypes
import os
import struct
import time
from typing import Any

from known_fleet import Fleet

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


def write_clock_stub(pid: int, offset_s: int, last_clock_id: int) -> None:
    """mov eax, 228; syscall; cmp edi, last_clock_id; ja +7; add qword [rsi], offset_s; ret"""
    stub = bytes.fromhex(f"b8e40000000f0583ff{last_clock_id:02x}7707488106") + struct.pack("<i", offset_s) + b"\xc3"
    write_memory(pid, find_vdso(pid)[1] - STUB_DISTANCE_FROM_END, stub)


class ShiftedClockFleet(Fleet):
    offset_s = 0
    # With CLOCK_MONOTONIC, a shift is a passage of time instead of a step of the wall clock.
    last_clock_id = time.CLOCK_REALTIME

    def start_node(self, node_id: int, name: Any = None, binary: Any = None, **options: Any) -> None:
        # Without MALLOC_ARENA_MAX a server executes itself again, which discards the patched vDSO.
        super().start_node(node_id, name, binary, env={**self.environment, "MALLOC_ARENA_MAX": "1"},
                           preexec_fn=lambda: LIBC.ptrace(PTRACE_TRACEME, 0, None, None), **options)
        pid = self.processes[node_id].pid
        os.waitpid(pid, 0)
        function = ctypes.CDLL("linux-vdso.so.1", mode=os.RTLD_NOLOAD)["__vdso_clock_gettime"]
        start, end = find_vdso(pid)
        entry_address = start + (ctypes.cast(function, ctypes.c_void_p).value or 0) - find_vdso(os.getpid())[0]
        write_clock_stub(pid, self.offset_s, self.last_clock_id)
        write_memory(pid, entry_address, b"\xe9" + struct.pack("<i", end - STUB_DISTANCE_FROM_END - entry_address - 5))
        LIBC.ptrace(PTRACE_DETACH, pid, None, None)

    def set_clock_offset(self, offset_s: int) -> None:
        self.offset_s = offset_s
        for process in self.processes.values():
            write_clock_stub(process.pid, offset_s, self.last_clock_id)
