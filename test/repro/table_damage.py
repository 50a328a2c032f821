"""Finds and damages an incompressible value in the tables of a node."""
import glob

from leads_fleet import require_setup


def find_value(node, value: bytes) -> list:
    matches = []
    for path in glob.glob(node.data_directory + "/tables/*.sst"):
        try:
            with open(path, "rb") as file:
                offset = file.read().find(value[40:60])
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
        file.write(bytes([value[40] ^ 1]))
