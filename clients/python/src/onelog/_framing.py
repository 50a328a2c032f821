"""The bytes of the framed protocol."""

import asyncio
import ssl
import struct
from collections.abc import Callable
from typing import Any

HEADER = struct.Struct("<I")
FINAL_FLAG = 1 << 31
REQUEST_MAGIC, FEED_MAGIC = b"\x89ONELOG", b"\x89CHANGE"
_MAX_FRAME_SIZE = 256 << 20


def encode_preamble(cluster_id: int, magic: bytes = REQUEST_MAGIC) -> bytes:
    return magic + struct.pack("<BQH", 1, cluster_id, 0)


class PermanentError(ConnectionError):
    """No retry at this address can help."""


async def read_frame(reader: asyncio.StreamReader, on_input: Callable[[], None] = lambda: None) -> bytes:
    """Returns the body of the next frame, or raises ConnectionError with that of the final frame.

    It calls on_input whenever a part of the body has arrived.
    """
    (header,) = HEADER.unpack(await reader.readexactly(HEADER.size))
    size, body = header & ~FINAL_FLAG, bytearray()
    if size > _MAX_FRAME_SIZE:
        raise PermanentError("it is not the client address of a node")
    while len(body) < size:
        body += await reader.read(size - len(body)) or await reader.readexactly(1)
        on_input()
    if header & FINAL_FLAG:
        raise ConnectionError(body.decode(errors="replace"))
    return bytes(body)


def get_dial_arguments(address: str, tls: ssl.SSLContext | None) -> dict[str, Any]:
    """Returns the arguments of asyncio's create_connection."""
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535 or "/" in host:
        raise ValueError(f"the address is {address!r}, expected HOST:PORT")
    return {"host": host.strip("[]"), "port": int(port), "ssl": tls}
