#!/usr/bin/env python3
"""Print the figures of journal/where-the-time-goes.md.

  phases.py record DIR LAB_COMMAND...   run the lab with --output DIR under perf, as root, and sample each gateway's schedstat
  phases.py analyze DIR                 print the phases of that run, or of any other run in DIR without the time split

A phase's line has its gateway count, p50/p90/last in ms, the lower bound for the last, and the percentages of
compute/socket/fsync/run queue time up to p90. After "tail" come the properties of the last flow of each gateway beyond p90:
D within its dwell time, S had a second path, N placed after the onset, M moved to cellular, R moved to a relay, A logged after the last move.
"nX:Y" is the median flow count of those gateways and of all, and "last" describes the last gateway. The logs' times need Python 3.11.
"""
import bisect
import collections
import gzip
import heapq
import json
import math
import os
import re
import subprocess
import sys
import time
from datetime import datetime
from pathlib import Path

SAMPLE_INTERVAL_S = 0.1
DWELL_NS = 30e9
FAILOVER_DELAY_NS = 3e9
CRITICAL_POLICIES = {"payment", "voice", "terminal"}
# The faults of main-job.yaml by event index: a trunk's region and carrier, or a site's name.
FAULTS = {0: ("southeast", "mpls"), 1: "dc-south", 2: ("midwest", "mpls")}
REPLICA_PREFIX = "dc-"


def list_children(pid):
    return [int(child) for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()]


def open_new_threads(perf_pid, names, descriptors):
    """Add each new gateway to names (by PID), and each new thread's schedstat file to descriptors (by PID and TID)."""
    try:
        pids = [pid for lab_pid in list_children(perf_pid) for pid in list_children(lab_pid)]
    except OSError:
        return
    for pid in pids:
        try:
            if pid not in names:
                names[pid] = re.search(r"/sites/([^/]+)/", Path(f"/proc/{pid}/cmdline").read_text())[1]
            for tid in os.listdir(f"/proc/{pid}/task"):
                if (pid, tid) not in descriptors:
                    descriptors[pid, tid] = os.open(f"/proc/{pid}/task/{tid}/schedstat", os.O_RDONLY)
        except (OSError, TypeError):  # The process has ended, or has not yet executed the gateway.
            continue


def record_run(directory, command):
    directory.mkdir(parents=True, exist_ok=True)
    with open(directory / "lab.log", "w") as log:
        perf = subprocess.Popen(["perf", "record", "-a", "-k", "monotonic", "-o", directory / "perf.data", "--no-buildid", "--kernel-callchains",
                                 "-e", "cpu-clock/freq=299,call-graph=fp/I", "-e", "ext4:ext4_sync_file_enter", "-e", "ext4:ext4_sync_file_exit",
                                 "-e", "signal:signal_generate", "--filter", "sig==9", "--", *command, "--output", directory], stdout=log, stderr=log)
    names, descriptors, latest, samples = {}, {}, {}, []
    while perf.poll() is None:
        if len(samples) % 20 == 0:
            open_new_threads(perf.pid, names, descriptors)
        now, totals = time.monotonic_ns(), collections.defaultdict(lambda: [0, 0])
        for key, descriptor in descriptors.items():
            try:
                latest[key] = os.pread(descriptor, 64, 0).split()
            except OSError:  # An ended thread keeps its last values.
                pass
            values, total = latest.get(key, (0, 0)), totals[names[key[0]]]
            total[0] += int(values[0])
            total[1] += int(values[1])
        samples.append((now, totals))
        time.sleep(max(0, SAMPLE_INTERVAL_S - (time.monotonic_ns() - now) / 1e9))
    (directory / "schedstat.json").write_text(json.dumps({"names": names, "samples": samples, "boot_ns": time.time_ns() - time.monotonic_ns()}))


class Profile:
    """The kernel's view of each gateway. The first SIGKILL, at kill_ns of run time, aligns its clock with the history's."""

    def __init__(self, directory, killed_name, kill_ns):
        data = json.loads((directory / "schedstat.json").read_text())
        self.times, self.totals = zip(*data["samples"])
        self.boot_ns = data["boot_ns"]
        self.stacks, self.fsyncs, self.origin = collections.defaultdict(list), collections.defaultdict(list), None
        text = subprocess.run(["perf", "script", "-i", directory / "perf.data", "-F", "sw:pid,tid,time,event,ip,sym", "-F", "trace:pid,tid,time,event,trace"],
                              capture_output=True, text=True, check=True).stdout
        fsync_starts = {}
        for pid, tid, seconds, event, rest in re.findall(r"^ *(\d+)/(\d+) +([\d.]+): +(\S+)(.*\n(?:\t.*\n)*)", text, re.M):
            name, now = data["names"].get(pid), float(seconds) * 1e9
            if "signal" in event:
                if self.origin is None and data["names"].get(re.search(r"pid=(\d+)", rest)[1]) == killed_name:
                    self.origin = now - kill_ns
            elif name and "enter" in event:
                fsync_starts[tid] = now
            elif name and "exit" in event:
                self.fsyncs[name].append((fsync_starts.pop(tid, now), now))
            elif name:
                self.stacks[name].append((now, "socket" if re.search("sys_(send|recv)", rest) else "fsync" if "sync_file" in rest else "compute"))

    def interpolate_total(self, name, now, column):
        index = bisect.bisect(self.times, now)
        before, after = (self.totals[i].get(name, (0, 0))[column] for i in (index - 1, index))
        return before + (after - before) * (now - self.times[index - 1]) / (self.times[index] - self.times[index - 1])

    def format_split(self, windows):
        """Return the shares of the summed (name, start, end) windows. CPU and run queue times are sums over threads."""
        wall = cpu = queued = disk = 0
        counts = collections.Counter()
        for name, start, end in windows:
            start, end = start + self.origin, end + self.origin
            wall += end - start
            cpu += self.interpolate_total(name, end, 0) - self.interpolate_total(name, start, 0)
            queued += self.interpolate_total(name, end, 1) - self.interpolate_total(name, start, 1)
            stacks = self.stacks[name]
            counts.update(kind for _, kind in stacks[bisect.bisect(stacks, (start,)):bisect.bisect(stacks, (end,))])
            covered = start
            for fsync_start, fsync_end in sorted(span for span in self.fsyncs[name] if span[1] > start and span[0] < end):
                disk += max(0, min(fsync_end, end) - max(fsync_start, covered))
                covered = max(covered, fsync_end)
        total = max(1, sum(counts.values()))
        return "/".join(f"{100 * part / max(wall, 1):.1f}" for part in (cpu * counts["compute"] / total, cpu * counts["socket"] / total, disk, queued))


def read_records(directory, name):
    with gzip.open(directory / f"history/{name}.jsonl.gz", "rt") as lines:
        yield from map(json.loads, lines)


def get_percentile(values, share):
    return sorted(values)[math.ceil(share * len(values)) - 1]


def format_percentiles(values_ns, shares=(0.5, 0.9, 1)):
    return "/".join(f"{get_percentile(values_ns, share) / 1e6:.0f}" for share in shares)


def list_tunnels(source, path):
    """Return the path's tunnels, each as two (site, uplink) ends."""
    ends = [(source, path.get("local", 0)), (path["site"], path.get("remote", 0))]
    if not path.get("relay"):
        return [tuple(ends)]
    return [(ends[0], (path["relay"], path.get("relay_in", 0))), ((path["relay"], path.get("relay_out", 0)), ends[1])]


Completion = collections.namedtuple("Completion", "time_ns bound_ns tags")


class Run:
    def __init__(self, directory):
        self.directory = directory
        self.sites = dict(enumerate(read_records(directory, "sites"), 1))
        self.ids = {site["name"]: site_id for site_id, site in self.sites.items()}
        self.faults = list(read_records(directory, "faults"))
        self.flows = {(line["site"], line["record"].get("number", 0)): line["record"] for line in read_records(directory, "flows")}
        self.decisions, self.bindings = collections.defaultdict(list), collections.defaultdict(list)
        for line in read_records(directory, "flow_events"):
            event = line["record"]
            key = event["source"], event.get("number", 0)
            if line["site"] == key[0]:
                self.decisions[key].append(event)
            elif event["kind"] == "bound":
                self.bindings[key].append((line["site"], event))
        self.delays = {}
        for line in read_records(directory, "deliveries"):
            record = line["record"]
            key = frozenset([(line["site"], record.get("to_uplink", 0)), (record["from_site"], record.get("from_uplink", 0))])
            self.delays[key] = min(self.delays.get(key, math.inf), record.get("min_delay_ns", 0))
        self.stops = {line["site"]: line["record"]["time_ns"] for line in read_records(directory, "processes") if line["record"]["state"] == "stopped"}
        self.profile = None
        if (directory / "schedstat.json").exists():
            self.profile = Profile(directory, FAULTS[1], self.stops[self.ids[FAULTS[1]]])

    def get_delay(self, source, path):
        return sum(self.delays.get(frozenset(tunnel), 0) for tunnel in list_tunnels(source, path))

    def crosses_fault(self, fault, source, path):
        if isinstance(fault, str):
            return self.ids[fault] in (path["site"], path.get("relay"))
        return any(sum((self.sites[site]["region"], self.sites[site]["uplinks"][uplink]) == fault for site, uplink in tunnel) == 1
                   for tunnel in list_tunnels(source, path))

    def format_split(self, windows):
        return self.profile.format_split((self.sites[site]["name"], start, end) for site, start, end in windows) if self.profile else "-"

    def print_phase(self, label, start, completions, select=max):
        """completions has a list for each gateway, of which select picks the one that ends the phase there."""
        if not completions:
            return
        ends = {site: select(values, key=lambda completion: completion.time_ns) for site, values in completions.items()}
        p90 = get_percentile([end.time_ns for end in ends.values()], 0.9)
        tail = [site for site, end in ends.items() if end.time_ns >= p90]
        last = max(ends, key=lambda site: ends[site].time_ns)
        tags = collections.Counter(tag for site in tail for tag in ends[site].tags)
        counts = [get_percentile([len(completions[site]) for site in group], 0.5) for group in (tail, ends)]
        bound = max(select(completion.bound_ns for completion in values) for values in completions.values())
        print(label, len(ends), format_percentiles([end.time_ns - start for end in ends.values()]), f">{bound / 1e6:.0f}",
              self.format_split((site, start, min(end.time_ns, p90)) for site, end in ends.items()),
              f"tail {len(tail)}", *(f"{tag}{count}" for tag, count in tags.most_common()), f"n{counts[0]}:{counts[1]}",
              "last", ",".join(ends[last].tags), self.format_split([(last, start, ends[last].time_ns)]))

    def find_detections(self, fault, start, moves):
        """Return the first log line after start that declares a direct path across the fault down, for each gateway in moves."""
        detections = {}
        for site, completions in moves.items():
            text = (self.directory / f"logs/{self.sites[site]['name']}.log").read_text()
            for stamp, local, peer, remote in re.findall(r'time=(\S+) .*msg=path_(?:down|failed) .*path="(\S+) > ([^:"]+):([^ /"]+)"', text):
                now = datetime.fromisoformat(stamp).timestamp() * 1e9 - self.profile.boot_ns - self.profile.origin
                path = {"site": self.ids[peer], "local": self.sites[site]["uplinks"].index(local)}
                path["remote"] = self.sites[path["site"]]["uplinks"].index(remote)
                if now > start and self.crosses_fault(fault, site, path):
                    bound = min(completion.bound_ns % FAILOVER_DELAY_NS for completion in completions)
                    detections[site] = [Completion(now, bound, [] if any(c.time_ns >= now - 1e6 for c in completions) else ["A"])]
                    break
        return detections

    def print_fault(self, index, fault):
        times = [record["time_ns"] for record in self.faults if record.get("event", 0) == index] + [math.inf]
        start, end = times[:2]
        first, critical, other, far = (collections.defaultdict(list) for _ in range(4))
        lags, unmoved_ages = [], []
        for key, events in self.decisions.items():
            source, flow, previous, move_ns = key[0], self.flows.get(key), None, -math.inf
            if not flow or self.ids.get(fault) in (source, flow["destination"].get("site", 0)):
                continue
            for event in events:
                now = event["time_ns"]
                is_affected = now > start and previous and previous["time_ns"] < end and self.crosses_fault(fault, source, previous["path"])
                if is_affected and (now > end or event["kind"] in ("removed", "aborted")):
                    unmoved_ages.append(min(now, end) - start)
                    break
                if is_affected and event["kind"] == "moved" and not self.crosses_fault(fault, source, event["path"]):
                    path = event["path"]
                    properties = {"D": start - move_ns < DWELL_NS, "S": previous.get("second"), "N": events[0]["time_ns"] > start, "R": path.get("relay"),
                                  "M": any(self.sites[site]["uplinks"][uplink] == "lte" for tunnel in list_tunnels(source, path) for site, uplink in tunnel)}
                    bound = self.get_delay(source, previous["path"]) + FAILOVER_DELAY_NS * (path["site"] != previous["path"]["site"])
                    completion = Completion(now, bound, [tag for tag, value in properties.items() if value])
                    first[source].append(completion)
                    (critical if flow["policy"] in CRITICAL_POLICIES else other)[source].append(completion)
                    for site, binding in self.bindings[key]:
                        if site == path["site"] and binding["time_ns"] > start and not self.crosses_fault(fault, site, binding["path"]):
                            far[site].append(completion._replace(time_ns=binding["time_ns"], bound_ns=bound + self.get_delay(source, path)))
                            lags.append(binding["time_ns"] - now)
                            break
                    break
                if event["kind"] in ("removed", "aborted"):
                    break
                if event["kind"] == "moved":
                    move_ns = now
                if "path" in event:
                    previous = event
            else:
                if previous and previous["time_ns"] < end and flow["end_ns"] > start and self.crosses_fault(fault, source, previous["path"]):
                    unmoved_ages.append(min(flow["end_ns"], end) - start)
        print(f"F{index} moved {sum(map(len, first.values()))} unmoved {len(unmoved_ages)} up to {max(unmoved_ages, default=0) / 1e6:.0f}",
              "lag", format_percentiles(lags or [0], (0.5, 0.99, 1)))
        if self.profile:
            self.print_phase("down", start, self.find_detections(fault, start, first))
        else:
            self.print_phase("1st", start, first, min)
        for label, completions in (("crit", critical), ("other", other), ("far", far)):
            self.print_phase(label, start, completions)

    def compute_distances(self, origin):
        neighbors = collections.defaultdict(list)
        for ((a, _), (b, _)), delay in self.delays.items():
            neighbors[a].append((b, delay))
            neighbors[b].append((a, delay))
        distances, queue = {}, [(0, origin)]
        while queue:
            distance, site = heapq.heappop(queue)
            if site not in distances:
                distances[site] = distance
                for neighbor, delay in neighbors[site]:
                    heapq.heappush(queue, (distance + delay, neighbor))
        return distances

    def print_spread(self):
        """Print the time from an edit's request until each gateway that never stopped applies it, for the median and the slowest edit."""
        versions = collections.defaultdict(list)
        for line in read_records(self.directory, "versions"):
            if line["site"] not in self.stops:
                versions[line["site"]].append(line["record"])
        spreads = []
        for line in read_records(self.directory, "edits"):
            edit = line["record"]
            if edit["outcome"] == "acknowledged":
                times = {site: next(record["time_ns"] for record in records if record.get("version", 0) >= edit["version"]) - edit["request_ns"]
                         for site, records in versions.items()}
                spreads.append((max(times.values()), edit["request_ns"], line["site"], times))
        spreads.sort()
        leader = collections.Counter(record["leader"] for record in read_records(self.directory, "leaders") if record.get("leader")).most_common(1)[0][0]
        distances = self.compute_distances(leader)
        quorum_delay = sorted(distances[site] for name, site in self.ids.items() if name.startswith(REPLICA_PREFIX))[2]
        for label, (_, start, via, times) in (("edit", spreads[len(spreads) // 2]), ("worst", spreads[-1])):
            p90 = get_percentile(times.values(), 0.9)
            region, count = collections.Counter(self.sites[site]["region"] for site, value in times.items() if value >= p90).most_common(1)[0]
            print(label, f"@{start / 1e9:.1f}", format_percentiles(times.values()), f">{(distances[via] + 2 * quorum_delay + max(distances.values())) / 1e6:.0f}",
                  self.format_split((site, start, start + min(value, p90)) for site, value in times.items()), "tail", region, count)


def analyze_run(directory):
    report = json.loads((directory / "report.json").read_text())
    violations = {name: result["violations"] for name, result in report["promises"].items() if result["violations"]}
    print(report["gateway_count"], "valid", report["valid"], report.get("invalid_reasons") or "", "violations", violations)
    if not report["valid"] or violations:
        return
    run = Run(directory)
    for index, fault in FAULTS.items():
        run.print_fault(index, fault)
    run.print_spread()
    distributions = {"open": report["decisions"]["decision_ms"], "commit": report["edits"]["commit_ms"], "floor": report["edits"]["commit_floor_ms"]}
    distributions |= {f"sla{index}": report["events"][index]["recovery_ms"]["critical"] for index in FAULTS}
    print(*(f"{name} {value['count']} {value['p50']:.1f}/{value['p99']:.0f}/{value['max']:.0f}" for name, value in distributions.items()))
    if run.profile:
        print("fsync us", format_percentiles([1000 * (end - start) for spans in run.profile.fsyncs.values() for start, end in spans], (0.5, 0.99)))


if __name__ == "__main__":
    if len(sys.argv) > 3 and sys.argv[1] == "record":
        record_run(Path(sys.argv[2]), sys.argv[3:])
    elif len(sys.argv) == 3 and sys.argv[1] == "analyze":
        analyze_run(Path(sys.argv[2]))
    else:
        sys.exit(__doc__)
