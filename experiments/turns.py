#!/usr/bin/env python3
"""turns.py BINARY NODES RATE SECONDS VARIANTS [bench flags]: switches the variants of network.patch within one run.
A variant is a list of switches joined by +. Upper-case ones belong to this script: Pn confines each node to n cores,
Cn all processes to n cores, F records a profile, and Hn runs n threads that each stall a core for 20 of every 50 ms."""
import sys,os,time,json,re,collections,subprocess,glob,urllib.request,threading,random
binary,count,rate,turn,variants=sys.argv[1],int(sys.argv[2]),int(sys.argv[3]),int(sys.argv[4]),sys.argv[5].split(',')
names=variants; base=os.environ.get('X',''); variants=[name for _ in range(int(os.environ.get('ROUNDS',1))) for name in (random.sample(names,len(names)) if 'ROUNDS' in os.environ else names)]
cores=sorted(os.sched_getaffinity(0)); start=int(time.time())+6+count//7+4*count//len(cores)//4; port=int(os.environ.get('PORT',22000)); directory=os.environ.get('DIRECTORY','/var/tmp')
bench=subprocess.Popen([binary,'bench','--local','--json','--nodes',str(count),'--rate',str(rate),'--warmup','2s','--duration',f'{turn*len(variants)}s','--base-port',str(port),'--directory',directory,
  '--start-time',time.strftime('%FT%TZ',time.gmtime(start))]+sys.argv[6:],stdout=subprocess.PIPE,stderr=subprocess.PIPE,text=True)
def wait_until(at): time.sleep(max(0,at-time.time()))
def fetch_all(path):
    results=[b'']*count
    def fetch_one(index):
        try: results[index]=urllib.request.urlopen(f'http://127.0.0.1:{port+count+index}/{path}',timeout=2).read()
        except OSError: pass
    threads=[threading.Thread(target=fetch_one,args=(index,)) for index in range(count)]
    for thread in threads: thread.start()
    for thread in threads: thread.join()
    return results
def read_sample(variant):
    s=collections.Counter(time=time.time()); cpu=list(map(int,open('/proc/stat').readline().split()[1:9])); s['steal']=cpu[7]/100
    s['disk']=int(open('/sys/block/vda/stat').read().split()[6])/2048
    tcp=dict(zip(*[line.split() for line in open('/proc/net/snmp') if line.startswith('Tcp')])); s['segments']=int(tcp['OutSegs'])
    for pid in pids+[bench.pid]:
        fields=open(f'/proc/{pid}/stat').read().split(); s['generator' if pid==bench.pid else 'cores']+=(int(fields[13])+int(fields[14]))/100
        if pid!=bench.pid: s['system']+=int(fields[14])/100
    for body in fetch_all(f'x?{base}+{variant}'): s.update(json.loads(body or '{}'))
    for node,body in enumerate(fetch_all('metrics') if 'STAGES' in os.environ else []):
        for kind,stage,value in re.findall(r'stage_seconds_(sum|count).stage="(\w+)". (\S+)',body.decode()): s[f'm {kind} {stage} {node}']=float(value)
    return s
def set_affinity(pid,allowed):
    for task in os.listdir(f'/proc/{pid}/task'):
        try: os.sched_setaffinity(int(task),allowed)
        except OSError: pass
wait_until(start+1.5)
if bench.poll() is not None: sys.exit(bench.stderr.read()[-500:])
pids=[int(pid) for path in glob.glob(f'/proc/{bench.pid}/task/*/children') for pid in open(path).read().split()]
pids=[pid for pid in pids if 'node-' in open(f'/proc/{pid}/cmdline').read()]
pids.sort(key=lambda pid:int(re.search(r'node-(\d+)',open(f'/proc/{pid}/cmdline').read())[1]))
STALL='''import os,time,sys,random
os.sched_setscheduler(0,os.SCHED_FIFO,os.sched_param(1)); end=time.time()+float(sys.argv[1])
while time.time()<end:
    time.sleep(random.uniform(0,.06)); until=time.time()+.02
    while time.time()<until: pass'''
per_second=[]
def sample_each_second():
    for second in range(turn*len(variants)+1):
        wait_until(start+2+second); disk=list(map(int,open('/sys/block/vda/stat').read().split()))
        per_second.append((disk[6]/2048,disk[4],disk[7],int(open('/proc/stat').readline().split()[8])/100))
threading.Thread(target=sample_each_second).start()
samples=[]; placement=(0,0); children=[]
for index,variant in enumerate(variants):
    wait_until(start+2+turn*index); samples.append(read_sample(variant))
    options={word[0]:int(word[1:] or 1) for word in f'{base}+{variant}'.split('+') if word[:1].isupper()}
    if (options.get('P',0),options.get('C',0))!=placement:
        placement=width,limit=options.get('P',0),options.get('C',0); usable=cores[:limit or None]; set_affinity(bench.pid,usable)
        for number,pid in enumerate(pids): set_affinity(pid,usable[number*(len(usable)//width)//count*width:][:width] if width else usable)
    for core in cores[:options.get('H',0)]: children.append(subprocess.Popen(['taskset','-c',str(core),sys.executable,'-c',STALL,str(turn)]))
    if 'F' in options: children.append(subprocess.Popen(f'perf record -q -o /tmp/turns.perf -C {cores[0]}-{cores[-1]} -F 300 -g -- sleep {turn-1}',shell=True))
wait_until(start+2+turn*len(variants)-.3); samples.append(read_sample(variants[-1]))
warnings=collections.Counter(message[:30] for path in glob.glob(directory+'/parakv-temporary-*/node-*/*.log') for message in re.findall(r'msg="([^"]*)"',open(path).read()))
output,errors=bench.communicate()
for child in children: child.wait()
if not output: sys.exit(errors[-500:])
report=json.loads(output.splitlines()[-1]); median=lambda values:sorted(values)[len(values)//2]
groups=collections.defaultdict(list)
for index,variant in enumerate(variants): groups[(names.index(variant) if 'ROUNDS' in os.environ else index,variant)].append(index)
for (_,variant),indexes in sorted(groups.items()):
    totals=collections.Counter()
    for index in indexes: totals.update(samples[index+1]); totals.subtract(samples[index])
    rates={key:value/totals['time'] for key,value in totals.items()}
    seconds=[second for index in indexes for second in report['timeline'][turn*index+1:turn*(index+1)]]; column=lambda key:[second[key] for second in seconds]
    frames={key:value for key,value in rates.items() if key[0]=='k'}; intervals={key:value for key,value in rates.items() if key[0]=='i'}
    print(variant,f"{sum(column('committed_count'))/len(seconds)/1e3:.0f}k"+(f"!{sum(column('failed_count'))}" if any(column('failed_count')) else ''),
      f"{median(column('transfer_p50_ms')):.1f}/{median(column('transfer_p99_ms')):.0f}/{max(column('transfer_p99_ms')):.0f}",
      f"c{rates['cores']:.1f}({rates['system']:.1f})+{rates['generator']:.1f} st{rates['steal']:.1f} d{rates['disk']:.0f} s{rates['segments']/1e3:.0f} f{sum(frames.values())/1e3:.0f}",
      *(f"{key[1:]}:{value/1e3:.0f}" for key,value in sorted(frames.items(),key=lambda item:-item[1])[:int(os.environ.get('KINDS',3))]),
      'i'+','.join(f"{(1<<int(key[1:]))/8:g}:{100*value/sum(intervals.values()):.0f}" for key,value in sorted(intervals.items()) if value>sum(intervals.values())/10))
    for stage in os.environ.get('STAGES','').split():
        means=sorted(1e3*rates[f'm sum {stage} {node}']/rates[f'm count {stage} {node}'] for node in range(count) if rates.get(f'm count {stage} {node}',0)>20) or [0]
        print(f' {stage[:5]}[{len(means)}] {means[0]:.1f} {median(means):.1f} {means[-1]:.1f}',end='\n' if os.environ['STAGES'].endswith(stage) else '')
print('all',*(f'{key}={report[key]:.0f}' for key in('transfer_p50_ms','transfer_p99_ms','failed_count','violation_count')),'syncs',round(report['event_counts']['log_synced']/report['measured_seconds']))
if os.environ.get('SECONDS_P99'):
    # Each cell covers 2 s: the highest p99, the disk's MiB/s, its ms per write, and the stolen cores.
    for index in range(0,len(per_second)-2,2):
        size,writes,duration,steal=(after-before for before,after in zip(per_second[index],per_second[index+2]))
        print(f"{max(second['transfer_p99_ms'] for second in report['timeline'][index:index+2]):.0f}/{size/2:.0f}/{duration/max(writes,1):.1f}"+(f'/{steal/2:.0f}' if steal>1.5 else ''),end=' ')
    print({key:report['event_counts'].get(key,0) for key in('leader_elected','promise_withdrawn')},[item for item in warnings.most_common() if item[1]%count][:3])
