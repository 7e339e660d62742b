#!/usr/bin/env python3
"""Records where one machine's time goes, for stages.py. Run it on each machine with validators, as root, while the load runs.

    record.py SECONDS FILE STATUS_PORT...

FILE gets gzipped lines of JSON, each a list that begins with its kind and a Unix time in milliseconds.
"""
import gzip
import json
import os
import re
import sys
import threading
import time
import urllib.request
from datetime import datetime
from multiprocessing import Pool
from pathlib import Path

STAGES = ["due", "spread", "certified", "drafted", "accepted", "prepared"]
SAMPLE, POLL, NAP, STALL = 0.5, 2.0, 0.01, 0.02  # seconds


def now() -> int:
    return round(time.time() * 1000)


def milliseconds(text: str) -> int:
    return round(datetime.fromisoformat(text).timestamp() * 1000)


def stalls(core: int, end: float) -> list[list]:
    """Returns when a core ran nothing at all, as a thread that outranks every other sees it. That is a virtual machine's host."""
    os.sched_setaffinity(0, [core])
    os.sched_setscheduler(0, os.SCHED_FIFO, os.sched_param(1))
    found = []
    while (began := time.time()) < end:
        time.sleep(NAP)
        if (over := time.time() - began - NAP) > STALL:
            found.append(["stall", now(), core, round(over * 1000)])
    return found


def machine() -> list:
    """Returns the kernel's counts: ticks by state, microseconds of pressure, and bytes sent."""
    ticks = [int(n) for n in Path("/proc/stat").read_text().split()[1:9]]
    pressure = [int(re.findall(r"total=(\d+)", path.read_text())[0]) for path in sorted(Path("/proc/pressure").glob("[cim]*")) if path.name != "irq"]
    links = [line.split() for line in Path("/proc/net/dev").read_text().splitlines()[2:]]
    sent = max((int(link[9]) for link in links if link[0] != "lo:"), default=0)
    return ["machine", now(), ticks, pressure, sent]


def validators() -> list[list]:
    """Returns each validator's ticks in its own code and in the kernel, and the milliseconds that its threads have waited for a core."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if name := re.search(r"\0node\0.*validator-(\d+)", (process / "cmdline").read_text()):
                stat = (process / "stat").read_text().rpartition(")")[2].split()
                queued = sum(int(task.read_text().split()[1]) for task in process.glob("task/*/schedstat")) // 10**6
                found.append(["process", now(), int(name[1]), int(stat[11]), int(stat[12]), queued, int(stat[16])])
        except OSError:
            continue  # it has ended
    return found


def follow(port: str, end: float, lines: list[list]) -> None:
    """Adds when each block passed each stage at one validator, and the time that its core has spent in steps and fsyncs."""
    def get(path: str) -> bytes:
        return urllib.request.urlopen(f"http://127.0.0.1:{port}/{path}", timeout=2).read()

    after = 0
    while time.time() < end:
        time.sleep(POLL)
        try:
            validator = json.loads(get("status"))["id"]
            for block in json.loads(get(f"blocks?after={after}")):
                after, sealed, timeline = block["height"], milliseconds(block["committed"]), block["timeline"]
                before = [sealed - milliseconds(timeline[stage]) if stage in timeline else None for stage in STAGES]
                lines.append(["block", sealed, validator, after, sum(slot["entries"] for slot in block["slots"]), before])
            sums = dict(re.findall(r"^tidewater_(step|fsync)_seconds_sum (\S+)", get("metrics").decode(), re.M))
            lines.append(["core", now(), validator, *(round(float(sums[name]) * 1000) for name in ("step", "fsync"))])
        except OSError:
            continue  # it is down or frozen


def main(seconds: str, out: str, *ports: str) -> None:
    end, cores, lines = time.time() + float(seconds), sorted(os.sched_getaffinity(0)), []
    with Pool(len(cores)) as pool:
        stalled = pool.starmap_async(stalls, [(core, end) for core in cores], chunksize=1)
        for port in ports:
            threading.Thread(target=follow, args=(port, end, lines), daemon=True).start()
        while time.time() < end:
            lines += [machine(), *validators()]
            time.sleep(SAMPLE)
        lines += [stall for of_core in stalled.get() for stall in of_core]
    with gzip.open(out, "wt") as file:
        file.writelines(json.dumps(line, separators=(",", ":")) + "\n" for line in list(lines))


if __name__ == "__main__":
    if len(sys.argv) < 4:
        sys.exit(__doc__)
    main(*sys.argv[1:])
