#!/usr/bin/env python3
"""Shows where the time goes, from the files that record.py has left under a folder.

    stages.py FOLDER START NAME=FROM..TO...

START is a Unix time, and each range is in seconds after it.
"""
import gzip
import json
import math
import sys
from collections import Counter, defaultdict
from collections.abc import Iterable
from pathlib import Path

STAGES = {"Its batches have come": 1, "The draft has come": 3, "It is executed": 4, "The endorsement has come": 5, "The seal has come": 6}
STOLEN = "Cores: taken by the host"
Machine = dict[str, list[list]]  # its lines, by kind


def read(path: Path) -> Machine:
    lines = defaultdict(list)
    with gzip.open(path) as file:
        for kind, *line in map(json.loads, file):
            lines[kind].append(line)
    return lines


def quantile(values: Iterable[float], q: float) -> float:
    ordered = sorted(value for value in values if not math.isnan(value))
    return ordered[min(int(len(ordered) * q), len(ordered) - 1)] if ordered else math.nan


def passages(machines: list[Machine]) -> dict[int, list[tuple[int, int, list]]]:
    """Returns, for each height with entries, each voter's machine, when the first round was due there, and each stage's time after that."""
    heights = defaultdict(list)
    for index, machine in enumerate(machines):
        for sealed, _, height, entries, before in machine["block"]:
            if entries and before[0] is not None and before[4] is not None:
                heights[height].append((index, sealed - before[0], [None if ago is None else before[0] - ago for ago in [*before, 0]]))
    return heights


def print_stages(heights: list[list]) -> None:
    print("| Milliseconds after a block's first round is due: typical block; slowest 1% | Half of the voters | 90% | The last |\n|---|---|---|---|")
    for name, stage in STAGES.items():
        blocks = [[times[stage] for _, _, times in voters if times[stage] is not None] for voters in heights]
        cells = [[quantile(times, q) for times in blocks if times] for q in (0.5, 0.9, 1)]
        print(f"| {name} | " + " | ".join(f"{quantile(cell, 0.5):.0f}; {quantile(cell, 0.99):.0f}" for cell in cells) + " |")


def growth(lines: list[list], columns: int) -> list[float]:
    """Returns by how much the counters of [time, validator, counters...] have grown for each millisecond. A restart resets them."""
    last, sums, span = {}, [0.0] * columns, 0
    for at, validator, *counts in lines:
        if validator in last and counts[0] >= last[validator][1][0]:
            sums = [total + max(new - old, 0) for total, new, old in zip(sums, counts, last[validator][1])]
            span += at - last[validator][0]
        last[validator] = at, counts
    return [total / span if span else math.nan for total in sums]


def shares(machine: Machine, begin: float, end: float) -> dict[str, float]:
    within = {kind: [line for line in lines if begin <= line[0] <= end] for kind, lines in machine.items()}
    first, last = within["machine"][0], within["machine"][-1]
    ticks = [new - old for new, old in zip(last[1], first[1])]
    (*_, idle, disk, _, _, stolen), total = ticks, sum(ticks)
    processes = within.get("process", [])
    own, kernel, queued = growth(processes, 3)
    to_share = len(processes) / len(within["machine"]) * (last[0] - first[0]) / total
    step, fsync = growth(within.get("core", []), 2)
    return {
        "Cores: validators compute": own * to_share, "Cores: validators' system calls, to send and write": kernel * to_share,
        "Cores: all else, mostly the network": 1 - (idle + disk + stolen) / total - (own + kernel) * to_share,
        STOLEN: stolen / total, "Cores: idle, with a write under way": disk / total, "Cores: idle": idle / total,
        "A validator's loop is in a step": step, "It syncs its disk": fsync, "Its threads wait for a core": queued,
    }


def print_shares(each: list[dict[str, float]]) -> None:
    print("\n| Share of the time | The median machine | The ninth decile | The highest |\n|---|---|---|---|")
    for name in each[0]:
        print(f"| {name} | " + " | ".join(f"{quantile((one[name] for one in each), q):.0%}" for q in (0.5, 0.9, 1)) + " |")


def print_tail(machines: list[Machine], each: dict[int, dict[str, float]], heights: list[list], share: float) -> None:
    """Says why the last share of the voters had executed a block later than the median voter."""
    causes, owners = Counter(), Counter()
    for voters in heights:
        voters = [voter for voter in voters if voter[2][3] is not None]
        drafted, executed, late = (quantile((times[stage] for _, _, times in voters), q) for stage, q in ((3, 0.5), (4, 0.5), (4, 1 - share)))
        for index, due, times in (voter for voter in voters if voter[2][4] > late):
            excess, owners[index] = times[4] - executed, owners[index] + 1
            stalled = sum(max(min(at, due + times[4]) - max(at - took, due), 0) for at, _, took in machines[index]["stall"])
            if stalled > excess / 2:
                causes["its host stood still"] += 1
            elif times[3] - drafted > excess / 2:
                causes["the draft reached its loop late"] += 1
            elif (times[1] or 0) > times[3]:
                causes["it waited for a batch"] += 1
            else:
                causes["it executed slowly, or waited for a core or a later batch"] += 1
    worst = dict(owners.most_common(max(len(machines) // 10, 1)))
    stolen = quantile((each[index][STOLEN] for index in worst if index in each), 0.5)
    print(f"\nThe last {share:.0%} to execute a block: " + "; ".join(f"{cause}, {count / causes.total():.0%}" for cause, count in causes.most_common()) +
          f". A tenth of the machines had {sum(worst.values()) / max(owners.total(), 1):.0%} of those places, and their hosts took {stolen:.0%} of their time.")


def main(folder: str, start: str, *ranges: str) -> None:
    machines = [read(path) for path in sorted(Path(folder).rglob("*.record"))]
    every = [(quantile((due for _, due, _ in voters), 0.5), voters) for voters in passages(machines).values()]
    for named in ranges:
        name, _, span = named.partition("=")
        begin, end = ((float(start) + float(seconds)) * 1000 for seconds in span.split(".."))
        heights = [voters for due, voters in every if begin <= due < end]
        print(f"\n## {name}\n\n{len(machines)} machines, {len(heights)} blocks, and {quantile(map(len, heights), 0.5)} voters for the typical one.\n")
        print_stages(heights)
        each = {i: shares(machine, begin, end) for i, machine in enumerate(machines) if sum(begin <= line[0] <= end for line in machine["machine"]) > 1}
        print_shares(list(each.values()))
        for share in (0.1, 0.01):
            print_tail(machines, each, heights, share)


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
