"""Finds and damages an incompressible value in the tables of a node."""
import glob
import re

from leads_fleet import require_setup


def read_table(path: str) -> bytes:
    """Returns the content of a table without the salt in its name."""
    with open(path, "rb") as file:
        stored = file.read()
    match = re.search(r"\.([0-9a-f]{16})\.sst$", path)
    if not match:
        return stored
    mask = (bytes.fromhex(match[1]) * (len(stored) // 8 + 1))[:len(stored)]
    return (int.from_bytes(stored, "big") ^ int.from_bytes(mask, "big")).to_bytes(len(stored), "big")


def find_value(node, value: bytes) -> list:
    matches = []
    for path in glob.glob(node.data_directory + "/tables/*.sst"):
        try:
            offset = read_table(path).find(value[40:60])
        except FileNotFoundError:
            continue
        if offset >= 0:
            matches.append((path, offset))
    return matches


def flip_bit_in_value(node, value: bytes) -> None:
    matches = find_value(node, value)
    require_setup(len(matches) == 1, f"the value is in {len(matches)} tables, expected 1")
    path, offset = matches[0]
    with open(path, "r+b") as file:
        file.seek(offset)
        stored = file.read(1)[0]
        file.seek(offset)
        file.write(bytes([stored ^ 1]))
