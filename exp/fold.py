#!/usr/bin/env python3
"""fold.py OUT N: shares of a profile by thread kind: parts, then leaves."""
import sys,json,subprocess,collections as C,re
out,n=sys.argv[1:3]; kinds=json.load(open(out+'/kinds')); top=int(sys.argv[3]) if len(sys.argv)>3 else 40
P=[('irq','sysvec_|common_interrupt'),('wake','try_to_wake_up'),('sched','^_*schedule$|finish_task'),('hrt','^hrtimer_'),('fault','exc_page_fault'),('ack','^_*tcp_send_ack|tcp_ack$'),('rx','net_rx_action'),('send','tcp_sendmsg'),('recv','tcp_recvmsg'),('epoll','epoll'),('fs','ext4|vfs_|fsync|path_'),('futex','futex'),('rand','getrandom')]
U=[('shaper','lab.*shaper'),('tap','lab.*(tap|jammer|node)'),('tls','rustls|aws_lc|aes|gcm|CRYPTO|session'),('plan','splitmesh_flow|microlp|sprs'),('code','sharing|blake3|reed|polyval'),('sql','sqlite|[bB]tree[A-Z]|pager|wal[A-Z]'),('alloc','alloc|free|unlink_chunk'),('mem','mem(cpy|move|set|cmp)'),('proto','splitmesh_protocol'),('net','node.*net|mio'),('http','hyper|axum|tokio|http')]
P=[(a,re.compile(b)) for a,b in P];U=[(a,re.compile(b)) for a,b in U]
part=C.defaultdict(C.Counter);leaf=C.defaultdict(C.Counter);tot=0;memo={}
for s in subprocess.run(f'perf script -i {out}/perf{n} -F tid,ip,sym --no-inline',shell=True,capture_output=True,text=True).stdout.split('\n\n'):
    l=s.strip().split('\n')
    if len(l)<2: continue
    tid=l[0].strip();k=kinds.get(tid,'idle' if tid=='0' else 'other');st=[(x.strip().split(' ',1)+[''])[:2] for x in l[1:]]
    if st[0][0].startswith('ffff'):
        ks=tuple(y for x,y in st if x.startswith('ffff'))
        if ks not in memo: memo[ks]=next((a for a,r in P if any(r.search(y) for y in ks)),'kern')
        c=memo[ks].upper()
    else: c=next((a for a,r in U if r.search(st[0][1])),'user')
    if k=='other' or k=='idle' and c!='IRQ': continue
    part[k][c]+=1;leaf[k][c[:3]+':'+re.sub(r'splitmesh_|core::|alloc::|[<>]','',st[0][1])[-30:]]+=1;tot+=kinds.get(tid) is not None
for k,c in sorted(part.items()): print(k,f'{100*sum(c.values())/tot:.1f}%:',*(f'{a} {100*b/tot:.1f}' for a,b in c.most_common() if b/tot>.0005))
for k,c in sorted(leaf.items()): print('\n'+k,*(f'{a} {100*b/tot:.1f}' for a,b in c.most_common(top) if b/tot>.001),sep='|')
