#!/usr/bin/env python3
"""Breaks the wait down by stage. Give it validators' answers to /blocks?after=0, one file each."""
import json
import sys
from datetime import datetime

STAGES = ["spread", "certified", "drafted", "accepted", "prepared", "committed"]

since_due = {stage: [] for stage in STAGES}
for path in sys.argv[1:]:
    with open(path) as file:
        for block in json.load(file):
            times = {**block["timeline"], "committed": block["committed"]}
            if "due" in times and any(slot["entries"] for slot in block["slots"]):
                due = datetime.fromisoformat(times.pop("due"))
                for stage, at in times.items():
                    since_due[stage].append((datetime.fromisoformat(at) - due).total_seconds() * 1000)

print(f"{'ms after due':14}{'p50':>6}{'p90':>6}{'p99':>6}")
for stage, waits in since_due.items():
    if waits:
        waits.sort()
        print(f"{stage:14}" + "".join(f"{waits[int(len(waits) * q)]:6.0f}" for q in (0.5, 0.9, 0.99)))
