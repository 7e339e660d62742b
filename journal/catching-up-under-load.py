#!/usr/bin/env python3
"""One machine's part in a trial of catching up. Run the same command on all machines at once.

  trial.py up [network flags]              a new network in place of the old
  trial.py run LABEL SECONDS WIPE...       load, and a wipe at each WIPE: seconds after the start, or SECONDS=PROGRAM
  trial.py check LABEL                     the audit, and a checksum of all profiles
  trial.py copy HOST                       time a plain copy of that machine's profiles to this disk; "serve" offers them

HOSTS, NAME, NET, RESULTS and TIDEWATER are as for scripts/fleet.sh; the load machine has no NAME. RATE is the load.
WIPED, FALSE, CRAWL and KILLED list validators. The first of WIPED is killed again halfway through its chunks, and the
second halfway through its profiles. KILLED are sources that die 10 s after each wipe, for 20 s.
"""
import glob, json, os, shutil, subprocess, sys, threading, time, urllib.request

env = os.environ.get
NET, RESULTS, NAME, TIDEWATER = env("NET"), env("RESULTS"), env("NAME"), env("TIDEWATER")
LEAD = 12  # seconds for the clients to connect


def host(*args):
    done = subprocess.run([TIDEWATER, "host", "--dir", NET, *args], capture_output=True, text=True)
    if done.returncode:
        sys.exit(done.stderr[-500:])
    return done.stdout


def own(role):
    """Returns this machine's validators of a role, each with the address of its status."""
    placed = json.load(open(NET + "/network.json"))["validators"]
    ids = [int(i) for i in env(role, "").split(",") if i]
    return {i: placed[i]["admin"] for i in ids if placed[i]["host"] == NAME}


def get(address, page):
    try:
        return urllib.request.urlopen(f"http://{address}/{page}", timeout=2).read().decode()
    except OSError:
        return ""


def peak_mib(validator):
    for process in glob.glob("/proc/[0-9]*"):
        try:
            if f"\0{os.path.realpath(NET)}/config/validator-{validator}.toml" in open(process + "/cmdline").read():
                return int(open(process + "/status").read().split("VmHWM:")[1].split()[0]) >> 10
        except (OSError, IndexError):
            pass
    return 0


def sleep_until(moment):
    time.sleep(max(0, moment - time.time()))


def up(*flags):
    if NAME and os.path.exists(NET + "/network.json"):
        host("kill")
    shutil.rmtree(NET, ignore_errors=True)
    host("found", "--hosts", env("HOSTS"), "--seed", "1", *(["--name", NAME] if NAME else []), *flags)


def start():
    for role, lie in ("FALSE", "false-answers"), ("CRAWL", "crawl"):
        for i in own(role):
            host("start", "--ids", str(i), "--program", TIDEWATER + "-liar", "--", "--lie", lie)
    host("start")


def follow(label, i, address, began, end, program):
    """Wipes a validator, and notes its status twice a second until the end."""
    again = ["--ids", str(i), "--program", program]
    sleep_until(began)
    host("kill", "--ids", str(i))
    host("wipe", "--ids", str(i))
    host("start", *again)
    halfway = dict(zip(env("WIPED").split(","), ["missing_chunks", "missing_profile_pages"])).get(str(i))
    seen, most = {"validator": i, "peak_mib": 0}, {"missing_chunks": 0, "missing_profile_pages": 0}
    with open(f"{RESULTS}/{label}.{i}.status", "a") as record:
        while time.time() < end:
            now, s = round(time.time() - began, 1), json.loads(get(address, "status") or "{}")
            if s:
                print(json.dumps({"time": round(time.time(), 1), "after": now, **s}), file=record, flush=True)
                most = {k: max(v, s[k]) for k, v in most.items()}
                pages = s["missing_profile_pages"]
                for event, holds in {
                    "restoring": s["restoring"], "restored": "restoring" in seen and not s["restoring"] and s["height"] > 50,
                    "voting": s["voting"] and s["known_height"] - s["height"] <= 2, "first_page": pages,
                    "last_page": "first_page" in seen and not pages and s["voting"] and seen.get("left", 1) <= most["missing_profile_pages"] / 4,
                }.items():
                    if holds:
                        seen.setdefault(event, now)
                if pages or "last_page" in seen:
                    seen["left"] = pages
                seen["peak_mib"] = max(seen["peak_mib"], peak_mib(i))
                if halfway and 0 < s[halfway] <= most[halfway] / 2:
                    halfway, seen["killed"] = None, now
                    host("kill", "--ids", str(i))
                    host("start", *again)
            time.sleep(0.5)
    print(json.dumps({**seen, "pages": most["missing_profile_pages"], "old_blocks_left": s.get("missing_blocks")}), flush=True)


def run(label, seconds, *wipes):
    zero, seconds = int(time.time()) + LEAD, int(seconds)
    if not NAME:
        marks = [f"--mark={w.split('=')[0]}s=wipe" for w in wipes]
        subprocess.run([TIDEWATER, "bench", "--dir", NET, "--start-at", str(zero), "--duration", f"{seconds}s", "--rate", env("RATE"),
                        "--drain", "20s", "--out", f"{RESULTS}/{label}.load", *marks], stderr=open(f"{RESULTS}/{label}.progress", "w"))
        ranges = [f"--range={t}s..{t + 30}s" for t in range(10, seconds - 29, 30)]
        merged = subprocess.run([TIDEWATER, "bench", "merge", f"{RESULTS}/{label}.load", "--json", *ranges], capture_output=True)
        for flag, r in zip(ranges, json.loads(merged.stdout)["ranges"]):
            print(flag[8:], *(f"{k} {r[k]:.0f}" for k in ("committed_per_s", "p50_ms", "p99_ms", "longest_gap_ms")))
        return
    start()
    sampler = subprocess.Popen([TIDEWATER, "host", "--dir", NET, "sample", "--for", f"{seconds + LEAD}s",
                                "--out", f"{RESULTS}/{label}.cost"], stdout=subprocess.DEVNULL)
    times = [zero + int(w.split("=")[0]) for w in wipes] + [zero + seconds]
    for wipe, began, end in zip(wipes, times, times[1:]):
        program = (wipe.split("=") + [TIDEWATER])[1]
        followers = [threading.Thread(target=follow, args=(label, i, a, began, end, program)) for i, a in own("WIPED").items()]
        for follower in followers:
            follower.start()
        for i in own("KILLED"):
            host("kill", "--ids", str(i), "--at", str(began + 10))
            host("start", "--ids", str(i), "--at", str(began + 30))
        for follower in followers:
            follower.join()
    sampler.wait()
    for log in glob.glob(NET + "/logs/*"):
        shutil.copy(log, f"{RESULTS}/{label}.{os.path.basename(log)}")


def check(label):
    if not NAME:
        os.execv(TIDEWATER, [TIDEWATER, "bench", "merge", f"{RESULTS}/{label}.load", "--dir", NET, "--audit", "--out", f"{RESULTS}/{label}.audited"])
    for i in {**own("WIPED"), **own("WITNESS")}:  # a witness has had its profiles since the founding
        subprocess.run(f"cd {NET}/data/validator-{i}/profiles && echo {i} $(cat [0-9]* | cksum)", shell=True)


def serve():
    """Sends 2 GB of this machine's profiles to whoever connects first."""
    import socket
    with socket.create_server(("", 7399)) as listener:
        listener.settimeout(20)
        connection, left = listener.accept()[0], 2_000_000_000
        for path in glob.glob(NET + "/data/*/profiles/[0-9]*"):
            if left > 0:
                left -= connection.sendfile(open(path, "rb"), count=left)


def copy(source):
    import socket
    time.sleep(1)
    began, size, buffer = time.time(), 0, memoryview(bytearray(1 << 20))
    with socket.create_connection((source, 7399)) as connection, open(NET + "/copy", "wb", buffering=0) as file:
        while n := connection.recv_into(buffer):
            size += file.write(buffer[:n])
        os.fsync(file.fileno())
    print(f"a plain copy of {size / 1e9:.1f} GB: {size / 1e6 / (time.time() - began):.0f} MB/s")
    os.remove(NET + "/copy")


{"up": up, "run": run, "check": check, "serve": serve, "copy": copy}[sys.argv[1]](*sys.argv[2:])
