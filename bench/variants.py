"""Runs part INDEX of a comparison of the VRX_* variants. Arguments: BASE_BUILD BUILD INDEX."""
import array, bisect, collections, glob, os, re, shutil, statistics, subprocess, sys, time, urllib.request
from dataclasses import replace
from pathlib import Path
from suite import deployment_cases, roofline
from suite.cluster import System, VrlogCluster
from suite.experiment import Experiment
from suite.results import Results

BASE, BUILD = Path(sys.argv[1]).resolve(), Path(sys.argv[2]).resolve()
DATA = Path(os.environ.get("DATA", "build/variants")).resolve()
DATA.mkdir(parents=True, exist_ok=True)
VARIANTS = {"off": "PEERS=0 COPY=32 DEFER=0 TAILERS=0", "slices": "COPY=32", "new": "", "urgent": "SLICE=1", "anymove": "TAILERS=0", "start": ""}
SINGLE = {"producers": 336, "keys": 100000}


class Variant:
    def __init__(self, name, **settings):
        self.name = name
        binary = (BASE if VARIANTS[name] is None else BUILD) / "vrlog"
        self.experiment = Experiment("x", System("v", VrlogCluster, binary, settings), None, Results(["v"]),
                                     BUILD / "vrlog-bench", DATA, DATA, 23092, 1, 2)

    def __enter__(self):
        saved = dict(os.environ)
        os.environ.update(("VRX_" + item).split("=") for item in (VARIANTS[self.name] or "").split())
        if "VRX_HUGE" in os.environ:
            os.environ["GLIBC_TUNABLES"] = "glibc.malloc.hugetlb=1"
        self.context = self.experiment.start_cluster()
        self.cluster = self.context.__enter__()
        os.environ.clear()
        os.environ.update(saved)
        print(self.name, end=":")
        return self

    def __exit__(self, kind, error, traceback):
        print(f" FAILED {str(error)[-100:]}" if error else "", flush=True)
        self.context.__exit__(None, None, None)
        return True

    def run(self, action=None, **flags):
        load = self.experiment.run_load(self.cluster, action, **flags)
        points = [point["append_latency"]["p99_ms"] or 1e4 for point in load.report["timeline"]]
        print(f" [{load.rate / 1000:.0f}k {load.get_latency_ms(50):.3g} {load.get_latency_ms():.3g}"
              f" m{statistics.median(points):.3g} d{load.get_latency_ms(99, 'delivery_latency'):.3g}"
              f" {load.busy_core_count / load.rate * 1e6:.3g}us]", end="")
        return load


def run_singles(*names):
    for name in names:
        with Variant(name) as variant:
            for flags in ({"rate": 130000}, {"rate": 190000}, {})[:2 if name in ("slices", "urgent") else 3]:
                variant.run(**SINGLE, **flags)


def run_light(*names):
    for name in names:
        with Variant(name) as variant:
            variant.run(rate=7500, threads=2, consumer_threads=1, keys=100000)


def run_fan_out(*names):
    for name in names:
        with Variant(name) as variant:
            flags = {"rate": 7500, "threads": 2, "consumers": 100}
            variant.run(consumer_threads=12, **flags)
            if name == "start":
                variant.experiment = replace(variant.experiment, bench_binary=BASE / "vrlog-bench")
                variant.run(consumer_threads=3, **flags)


def read_counters():
    text = urllib.request.urlopen("http://127.0.0.1:23094/metrics").read().decode()
    values = {line.split()[0][6:]: float(line.split()[-1]) for line in text.splitlines() if line and line[0] != "#"}
    rows = [line.split() for line in open("/proc/net/snmp") if line.startswith("Tcp:")]
    return {**values, "segments": int(dict(zip(*rows))["OutSegs"]), "time": time.time()}


CATEGORIES = [("thread:seg", None), ("wake", "sock_def_readable|try_to_wake_up|ep_poll_callback"), ("ack@recv", "tcp_cleanup_rbuf"), ("loopback", "net_rx_action"), ("send", "__sock_sendmsg|__sys_send"),
              ("recv", "__sys_recvfrom"), ("sleep", "^schedule$"), ("epoll", "do_epoll_wait"), ("uring", "io_uring_enter|io_wq")]


def run_profile(name, **flags):
    with Variant(name) as variant:
        counters = []

        def record():
            counters.append(read_counters())
            subprocess.run(["perf", "record", "-q", "-g", "-F", "4000", "-o", DATA / "perf", "-p", str(variant.cluster.list_pids()[0]), "sleep", "2"])
            counters.append(read_counters())
        variant.run(record, **SINGLE, **flags)
        delta = {key: value - counters[0].get(key, 0) for key, value in counters[1].items()}
        print(*(f" {key[:14]}={delta.get(key, 0) / delta['time']:.0f}" for key in (
            "appended_records_total", "wal_entries_total", "wal_write_latency_seconds_count",
            "event_loop_iteration_seconds_count", "segments")), sep="")
        text = subprocess.run(["perf", "script", "-i", DATA / "perf", "-F", "comm,ip,sym", "--no-inline"], capture_output=True, text=True).stdout
        shares, leaves = collections.Counter(), collections.Counter()
        samples = [sample.strip().split("\n") for sample in text.split("\n\n") if "\n" in sample.strip()]
        for comm, *frames in samples:
            is_kernel = frames[0].strip().startswith("ffff")
            symbols = [frame.strip().partition(" ")[2] for frame in frames]
            if "shard" not in comm:
                category = comm.strip()[:9]
            elif is_kernel:
                category = next((key for key, pattern in CATEGORIES[1:] if re.search(pattern, "\n".join(symbols), re.M)), "kernel")
            elif re.search("malloc|free|unlink_chunk|AllocationC|operator (new|del)", symbols[0]):
                category = "alloc"
            elif "memmove" in symbols[0]:
                category = "copy"
            else:
                match = re.search(r"vrlog::(kafka|partition|node|replica|storage|io|vsr|net|format)", "\n".join(symbols))
                category = match[1] if match else "user"
                leaves[symbols[0].split("::")[-1][:18]] += 1
            shares[category] += 1
        print(f"cores={len(samples) / 8000:.2f}", *(f"{key}={100 * count / len(samples):.1f}" for key, count in [*shares.most_common(20), *leaves.most_common(9)]), end="")


def run_trace():
    os.makedirs("/dev/shm/vrx", exist_ok=True)
    run_light("trace")
    events = collections.defaultdict(list)
    proposals = []
    for path in glob.glob("/dev/shm/vrx/*"):
        values = array.array("q", Path(path).read_bytes())
        iteration, waiting = {}, []
        for index in range(0, len(values), 4):
            moment, kind, partition, op = values[index:index + 4]
            if kind == 0:
                break
            if kind == 1:
                iteration = {}
            if kind < 10:
                iteration[kind] = moment
            elif kind == 12:
                for event in waiting:
                    event["write"] = iteration
                waiting = []
            elif partition != 0 and (not events[kind, partition, path] or events[kind, partition, path][-1]["op"] < op):
                event = {"op": op, "time": moment, "iteration": iteration, "path": path}
                events[kind, partition, path].append(event)
                if kind == 11:
                    waiting.append(event)
                if kind == 10:
                    proposals.append((partition, event))
    shutil.rmtree("/dev/shm/vrx")
    paths = {path for _, _, path in events}

    def find(kind, partition, path, op):
        items = events[kind, partition, path]
        index = bisect.bisect_left(items, op, key=lambda event: event["op"])
        return items[index] if index < len(items) else None
    rows = []
    for partition, proposal in proposals:
        op, primary = proposal["op"], proposal["path"]
        try:
            ack = min(filter(None, (find(13, partition, path, op) for path in paths - {primary})), key=lambda event: event["time"])
            prepare, received, commit = find(11, partition, ack["path"], op), find(14, partition, primary, op), find(15, partition, primary, op)
            rows.append([proposal["iteration"][1], proposal["iteration"][2], prepare["iteration"][1], prepare["iteration"][2],
                         prepare["write"][3], prepare["write"][4], ack["iteration"][1], ack["iteration"][2], received["iteration"][1],
                         commit["iteration"][1], commit["iteration"][2], commit["iteration"][4], commit["iteration"][5]])
        except (TypeError, KeyError, ValueError):
            pass
    names = "propose prepare parse queue submit write reap ok vote apply peers+wal respond".split()
    print(len(rows), *(f"{name}={statistics.mean(sorted(row[index + 1] - row[index] for row in rows)[:len(rows) * 99 // 100]) / 1000:.0f}" for index, name in enumerate(names)),
          "total p50", statistics.median(row[-1] - row[0] for row in rows) // 1000)


def run_case(function):
    limits = roofline.Roofline({}, {}, 1e9, 1)
    function(replace(Variant("start").experiment, roofline=limits))


def print_roofline():
    print(re.sub(r"\s+", " ", roofline.measure_roofline(DATA, 1).format_text()))


PARTS = [
    lambda: (print_roofline(), run_singles("off", "new", "slices")),
    lambda: (run_fan_out("off", "anymove", "new"), run_light("new", "off")),
    lambda: run_singles("new", "off", "slices"),
    lambda: (run_fan_out("new", "anymove", "off"), run_light("off", "new"), run_profile("new", rate=190000)),
    lambda: run_singles("off", "new", "slices"),
    lambda: (run_fan_out("off", "anymove", "new"), run_light("new", "off")),
]
if sys.argv[3].isdigit():
    PARTS[int(sys.argv[3])]()
else:
    eval(sys.argv[3])
