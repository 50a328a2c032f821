"""The bytes of the framed protocol."""

import ssl
import struct
from typing import Any

HEADER = struct.Struct("<I")
FINAL_FLAG = 1 << 31


def encode_preamble(cluster_id: int) -> bytes:
    return b"\x89ONELOG\x01" + struct.pack("<QH", cluster_id, 0)


def get_dial_arguments(address: str, tls: ssl.SSLContext | None) -> dict[str, Any]:
    """Returns the arguments of asyncio's create_connection."""
    host, _, port = address.rpartition(":")
    if not host or not port.isdecimal() or int(port) > 65535 or "/" in host:
        raise ValueError(f"the address is {address!r}, expected HOST:PORT")
    return {"host": host.strip("[]"), "port": int(port), "ssl": tls}
