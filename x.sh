#!/bin/bash
B=$PWD/build/${P:-release}; rm -rf build/w; mkdir -p build/w
v() { printf '#!/bin/sh\n%s exec %s/vrlog "$@"\n' "X_FILE=$PWD/build/w/$1.t $2" $B > build/w/$1; chmod +x build/w/$1; A+=(--vrlog "$1=build/w/$1$3"); }
run() { rm -f build/bench/results.json; PYTHONPATH=bench:tests /usr/bin/python3 -m suite --cases latency --repeats 1 --duration 3 --warmup 2 --nats-server none --vrlog-bench $B/vrlog-bench "${A[@]}" "$@" > build/x.log 2>&1 || tail -n 2 build/x.log | cut -c1-200
/usr/bin/python3 - <<'F'
import json
r=json.load(open('build/bench/results.json')); w=r['rows']['latency']
print([round(v,3) for k in ('write_ms','round_trip_ms') for v in r['roofline'][k].values()])
import os,statistics
def t(s):
    p=f'build/w/{s}.t'
    return [int(statistics.median(c)) for c in zip(*(map(int,l.split()) for l in open(p)))] if os.path.exists(p) else []
for s in r['systems']: print(s,*t(s),*('%.3f'%w[k]['values'].get(s,[0])[0] for k in ('p50, ms','p99, ms','p50 / roofline','p99 / roofline','CPU per append, us')))
F
A=(); }
v auto ""; v serial X_SERIAL=1; v all "X_SERIAL=1 X_ALL=1"; v off X_OVERLAP=0; v on X_OVERLAP=1; v shared "X_SHARED=1 X_OVERLAP=0"; v none X_NONE=1
v spin500 "X_OVERLAP=0 X_SPIN=500"
run
T=,wal_write_method=threads; v p_off "X_DELAY=1000 X_OVERLAP=0" $T; v p_auto X_DELAY=1000 $T
run --data-directory /dev/shm/x$$; rm -rf /dev/shm/x$$
for e in X_FOUR=1 X_ONE=1; do echo $e; env $e PYTHONPATH=bench:tests timeout 60 /usr/bin/python3 -m suite --cases roll --repeats 1 --duration 2 --warmup 1 --nats-server none 2>&1 | grep -E '^    |FAILED' | tr -s ' \n' ' ' | cut -c1-480; echo; done
