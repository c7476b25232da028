#!/usr/bin/env python3
"""Plays one mission run, switches knobs while it runs, and gives the CPU of each window.
drive.py LAB OUT 'mission args' 'run args' WINDOW_S variant...   A variant is k=v,k=v, or perf:... to profile it."""
import sys,os,subprocess,time,mmap,struct,csv,collections,bisect,json
lab,out,margs,rargs,win,*variants=sys.argv[1:]; win=float(win)
K='gen cc timerfd opause rpause conc count quick frame x y z'.split()
os.makedirs(out,exist_ok=True)
kf=open(out+'/knobs','wb+'); kf.write(bytes(8192)); kf.flush(); km=mmap.mmap(kf.fileno(),8192)
GAP=float(os.environ.get('GAP',1.5)); LEAD=float(os.environ.get('LEAD',3))
secs=LEAD+len(variants)*(win+GAP)+2
subprocess.run(f'python3 workloads/mission.py {out}/W --seconds {secs} {margs}',shell=True,check=True)
due=[int(r[0])/1e3 for r in list(csv.reader(open(out+'/W/traffic.csv')))[1:]]
HUBS=len(open(out+'/W/relays.csv').readlines())-1+open(out+'/W/faults.csv').read().count(',join,')+(len(open(out+'/W/offices.csv').readlines())-1)//30
p=subprocess.Popen(f'exec {lab} run {out}/W --out {out}/R {rargs}',shell=True,stderr=subprocess.PIPE,stdout=open(out+'/stdout','w'),env={**os.environ,'TRY_KNOBS':out+'/knobs'},text=True)
for l in p.stderr:
    if 'came up' in l: break
    print(l,end='')
t0=time.time()+1
threads=[];odd={};kinds={}
for pid in open(f'/proc/{p.pid}/task/{p.pid}/children').read().split():
    c=open(f'/proc/{pid}/cmdline').read().split('\0')[3]
    kind='relay' if len(os.listdir(f'/proc/{pid}/task'))==1 else 'office'; hub=int(os.path.basename(c))<=HUBS
    for t in os.listdir(f'/proc/{pid}/task'):
        n='link' if t==pid else open(f'/proc/{pid}/task/{t}/comm').read().strip()[:4]
        k='relay' if kind=='relay' else 'hub' if hub and n=='link' else n
        odd[int(t)]=int(os.path.basename(c))%2; kinds[t]=k; threads.append((k,int(t),f'/proc/{pid}/task/{t}/schedstat'))
json.dump(kinds,open(out+'/kinds','w'))
import resource; h=resource.getrlimit(resource.RLIMIT_NOFILE)[1]; resource.setrlimit(resource.RLIMIT_NOFILE,(h,h))
def snap():
    s=collections.Counter(); a=time.time(); per={}
    for k,t,f in threads:
        try:
            fd=os.open(f,0); v=os.read(fd,99).split(); os.close(fd); per[t]=(k,int(v[0]),int(v[2]))
        except (OSError,IndexError): pass
    s['t']=(a+time.time())/2-t0
    c=list(map(int,open('/proc/stat').readline().split()[1:])); s['busy']=(sum(c[:8])-c[3]-c[4]-c[7])*10; s['steal']=c[7]*10
    tcp=[l.split() for l in open('/proc/net/snmp') if l.startswith('Tcp:')]; s['seg']=int(dict(zip(*tcp))['OutSegs'])
    e=[l.split() for l in open('/proc/net/netstat') if l.startswith('TcpExt:')]; e=dict(zip(*e)); s['dat']=int(e['TCPOrigDataSent']); s['dack']=int(e['DelayedACKs'])
    for l in open('/proc/interrupts'):
        w=l.split()
        if w[0] in('LOC:','RES:','CAL:'): s['tmr' if w[0]=='LOC:' else 'ipi']+=sum(int(x) for x in w[1:] if x.isdigit())
    for i in range(12): s[f'c{i}']=struct.unpack_from('Q',km,4096+64*i)[0]
    return s,per
time.sleep(max(0,t0+LEAD-time.time())); pol=None; rep=open(out+'/report','w')
for i,v in enumerate(variants):
    perf=v.startswith('perf:'); kv=dict(x.split('=') for x in v.removeprefix('perf:').split(',') if '=' in x)
    for j,k in enumerate(K):
        if j: struct.pack_into('Q',km,8*j,int(kv.get(k,0)))
    struct.pack_into('Q',km,0,i+1)
    want=(int(kv.get('rs',0)),int(kv.get('os',0)),int(kv.get('ts',0)))
    if want!=(pol or (0,0,0)):
        for k,t,_ in threads:
            try: os.sched_setscheduler(t,want[0 if k=='relay' else 1 if k in('link','hub') else 2],os.sched_param(0))
            except OSError: pass
    pol=want
    if kv.get('pin')!=globals().get('pin'):
        pin=kv.get('pin')
        for j,t in enumerate(t for k,t,_ in threads if k=='relay'):
            try: os.sched_setaffinity(t,[j%int(pin)] if pin else range(32))
            except OSError: pass
    start=t0+LEAD+i*(win+GAP)+GAP
    time.sleep(max(0,start-.3-time.time())); a,pa=snap()
    if perf: pp=subprocess.Popen(f'perf record -q -a -g -F 499 -o {out}/perf{i} sleep {win-1.5}',shell=True,stderr=subprocess.DEVNULL)
    time.sleep(max(0,start+win-.3-time.time())); b,pb=snap()
    n=max(1,bisect.bisect(due,b['t'])-bisect.bisect(due,a['t']))
    if os.environ.get('IDLE'): n=556*(b['t']-a['t'])
    ms=collections.Counter();sw=collections.Counter()
    for t,(k,x,y) in pb.items():
        if t in pa: ms[k]+=(x-pa[t][1])/1e6/n; sw[k]+=(y-pa[t][2])/n
    R=[(odd[t],x-pa[t][1],y-pa[t][2]) for t,(k,x,y) in pb.items() if k=='relay' and t in pa]
    us=[sum(r[1] for r in R if r[0]==o)/sum(r[2] for r in R if r[0]==o)/1e3 for o in(0,1)]
    v+=f' [{us[0]:.1f} {us[1]:.1f} n{sum(r[1] for r in R)**2/sum(r[1]**2 for r in R):.0f}]'
    d=lambda k:(b[k]-a[k])/n
    print(f"{v} {sum(ms.values()):.1f} all{d('busy'):.1f} st{d('steal'):.1f}",*(f'{k[:2]}{ms[k]:.1f}/{sw[k]:.0f}' for k in sorted(ms)),*(f'{k}{d(k):.0f}' for k in 'seg ipi'.split()),*(f'c{i}={d(f"c{i}"):.1f}' for i in range(12) if d(f'c{i}')),file=rep,flush=True)
p.stderr.read(); p.wait()
print(*[' '.join(l.split())[:90] for l in open(out+'/stdout') if any(w in l for w in('CPU a','wait, ms','accepted','uplink','breach'))][:8],sep='\n',file=rep)
rep.close(); print(open(out+'/report').read())
