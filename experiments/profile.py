#!/usr/bin/env python3
"""profile.py: divides the samples of /tmp/turns.perf among the innermost matching frames, in per mille."""
import subprocess,collections,re,sys
PARTS='idle:cpuidle|default_idle|safe_halt fault:page_fault gc:gcBgMark|gcAssist|bgsweep|bgscav send:sys_sendto recv:sys_recvfrom epoll:sys_epoll nanosleep:sys_nanosleep yield:sched_yield futex:sys_futex timerfd:sys_timerfd aio:io_submit|io_getevents kworker:worker_thread|ksoftirqd tables:pebble|tablefs|[fF]lush(Buffer|Arena|Table)|mvcc.*[mM]erger|parity http:net/http|prometheus generator:/workload|parakv/client log:raftlog commit:CommitWrites apply:ApplyEntries prepare:leaseholder coordinator:/coordinator|/router|/recovery frontend:frontend replica:replica\\. control:controlLoop|liveness|placement loop:node\\.\\( transport:transport\\. poller:poller\\. sched:runtime\\.(schedule|findRunnable|sysmon|mcall|mstart)'
parts=[(part.split(':')[0],re.compile(part.split(':')[1])) for part in PARTS.split()]
counts=collections.Counter(); leaves=collections.Counter(); pairs=collections.defaultdict(collections.Counter)
for sample in subprocess.run('perf script -i /tmp/turns.perf -F comm,ip,sym',shell=True,capture_output=True,text=True).stdout.split('\n\n'):
    lines=sample.strip().split('\n')
    if len(lines)<2: continue
    name=next((name for name,pattern in parts if pattern.search(sample)),'other')
    if name=='idle' and 'safe_halt' not in lines[1]: name='irq'
    counts[name]+=1; leaf=re.sub(r'\[.*\]','',lines[1].split(None,1)[-1]).split('/')[-1][-26:]
    if name!='idle': leaves[leaf]+=1; pairs[name][leaf]+=1
total=sum(counts.values()); show=lambda counter,limit:' '.join(f'{key}={1000*value/total:.0f}' for key,value in counter.most_common(limit))
print(show(counts,99)); print(show(leaves,24))
for name in sys.argv[1:]: print(name+':',show(pairs[name],7))
