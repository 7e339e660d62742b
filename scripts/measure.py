#!/usr/bin/env python3
"""Measures one network on this machine, and prints one line of figures.

    scripts/measure.py --program ./tidewater --committees 32 --committee-size 4 --rate 200000

It runs `tidewater dev` and `tidewater bench --audit --cost`, and adds what only the validators know: their
messages, their fences and the stages of each block. Flags that it does not know go to `dev`. Validators
take settings from the environment, such as TIDEWATER_TIMING_GRACE, and their disks are under TMPDIR.
"""

import argparse
import json
import os
import re
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from datetime import datetime

STAGES = ["spread", "certified", "drafted", "accepted", "prepared", "committed"]
PAUSE = 3  # seconds


def get(validator, path):
    url = validator["status_url"].removesuffix("/status") + path
    with urllib.request.urlopen(url, timeout=60) as response:
        return response.read().decode()


def counters(validators):
    """Returns the mean of some counters over the validators, and the time."""
    with ThreadPoolExecutor(8) as pool:
        text = "".join(pool.map(lambda v: get(v, "/metrics"), validators))

    def mean(pattern):
        return sum(map(float, re.findall(rf"^tidewater_{pattern}\S* (\S+)$", text, re.M))) / len(validators)

    return {
        "time": time.time(),
        "messages": mean('messages_total{direction="in"'),
        "bytes": mean('message_bytes_total{direction="in"'),
        "fences": mean(r'slots_total{committee="\d+",kind="fence"'),
    }


def instant(text):
    return datetime.fromisoformat(re.sub(r"(\.\d{6})\d+", r"\1", text).replace("Z", "+00:00")).timestamp()


def stages(validators, start, end):
    """Returns the median milliseconds from a round's due time to each stage, and then from its last
    certificate to its seal. They are those of each block's proposer, which alone gets every certificate."""
    rows = []
    for proposer in {b["proposer"] for b in json.loads(get(validators[0], "/blocks?after=0"))}:
        for block in json.loads(get(validators[proposer], "/blocks?after=0")):
            times = {stage: instant(at) for stage, at in block["timeline"].items()}
            times["committed"] = instant(block["committed"])
            if block["proposer"] == proposer and len(times) > len(STAGES) and start < times["due"] < end:
                rows.append([times[s] - times["due"] for s in STAGES] + [times["committed"] - times["certified"]])
    return [round(1000 * statistics.median(column)) for column in zip(*rows)]


def pause_a_leader(validators):
    """Freezes the leader of a committee, but not one that also leads the seal."""
    plan = json.loads(get(validators[0], "/plan"))
    leader = next(c["leader"] for c in plan["committees"] if c["leader"] != plan["seal_leader"])
    os.kill(validators[leader]["pid"], signal.SIGSTOP)
    time.sleep(PAUSE)
    os.kill(validators[leader]["pid"], signal.SIGCONT)


def sleep_until(when):
    time.sleep(max(0, when - time.time()))


def await_load(bench):
    """Returns the time at which the load began, going by the first row of progress."""
    for line in bench.stderr:
        if row := re.match(r" *(\d+)s ", line):
            return time.time() - int(row[1])
        sys.stderr.write(line)
    sys.exit(1)


def measure(options, folder):
    with open(f"{folder}/dev.json") as manifest:
        validators = json.load(manifest)["validators"]
    sample = validators[:: 1 + len(validators) // 129]
    command = [options.program, "bench", "--dir", folder, "--json", "--audit", "--cost"]
    command += [f"--rate={options.rate}", f"--duration={options.duration}s", "--drain=40s"]
    if options.pause_at:
        command.append(f"--range={options.pause_at}s..{options.pause_at + PAUSE}s")
    bench = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
    try:
        start = await_load(bench)
        end = start + options.duration
        before = counters(sample)
        if options.pause_at:
            sleep_until(start + options.pause_at)
            pause_a_leader(validators)
        sleep_until(end - 1)
        after = counters(sample)
        timeline = stages(validators, start, end)
        result = json.loads(bench.communicate()[0])
    finally:
        bench.kill()

    if "error" in result:
        sys.exit(result["error"])
    seconds = after["time"] - before["time"]
    cost = result["validator_cost"]
    line = "{committed_per_s:.0f}/s p50 {p50_ms:.0f} p99 {p99_ms:.0f} worst {worst_processor_p99_ms:.0f}".format(**result)
    line += f" cores {cost['cores']:.3f} MiB {cost['largest_rss_bytes'] >> 20}"
    line += f" in {(after['messages'] - before['messages']) / seconds:.0f}/s"
    line += f" {(after['bytes'] - before['bytes']) / seconds / 1e6:.2f}MB/s"
    line += f" fences {after['fences'] - before['fences']:.0f} epochs {result['epochs']}"
    line += " stages " + "/".join(map(str, timeline))
    for span in result.get("ranges", []):
        line += " paused: p50 {p50_ms:.0f} p99 {p99_ms:.0f} others {other_committees_p99_ms:.0f}".format(**span)
        line += " gap {longest_gap_ms:.0f}".format(**span)
    right = bench.returncode == 0 and result["audited"]
    print(line, "audited" if right else "FAILED: {unanswered} unanswered, {wrong} wrong".format(**result), flush=True)
    return 0 if right else 1


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter, allow_abbrev=False)
    parser.add_argument("--program", default="./tidewater")
    parser.add_argument("--rate", type=int, default=200_000, help="transfers a second")
    parser.add_argument("--duration", type=int, default=15, help="seconds of load")
    parser.add_argument("--pause-at", type=int, help="freeze a committee's leader after this many seconds")
    options, shape = parser.parse_known_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(prefix="tidewater-measure-") as folder:
        dev = subprocess.Popen([options.program, "dev", "--dir", folder, "--gateways=0", *shape], stdout=subprocess.DEVNULL)
        try:
            while not os.path.exists(f"{folder}/dev.json"):
                if dev.poll() is not None:
                    return 1
                time.sleep(0.1)
            return measure(options, folder)
        finally:
            dev.terminate()
            dev.wait()


if __name__ == "__main__":
    sys.exit(main())
