"""Finds trainers that get in each other's way: on one GPU, or bound to one and the same core."""

from collections import defaultdict

from headrace.watch.panels import Cell
from headrace.watch.situation import few


def shared(grid: list[list[Cell]]) -> list[str]:
    """A phrase for each. A node's trainers usually share all its cores, which is no fault."""
    users = defaultdict[str, list[str]](list)
    for cell in (cell for group in grid for cell in group if cell["state"] != "gone"):
        for number, (devices, cores) in enumerate(zip(cell["devices"], cell["cores"], strict=True)):
            name = f"{cell['name']} (process {number})" if cell["devices"][1:] else cell["name"]
            for gpu in filter(None, (device.partition("/")[2] for device in devices.split(","))):
                users[f"GPU {gpu}"].append(name)
            if cores.isdecimal():
                users[f"core {cores} of {cell['node']}"].append(name)
    return [f"{few(names)} share {what}" for what, names in users.items() if names[1:]]
