import sys,os,re,subprocess,shutil,time,json
from collections import defaultdict as D
from pathlib import Path
def q(v,p): return sorted(v)[min(len(v)-1,int(len(v)*p))] if v else float('nan')
def mean(v): return sum(v)/len(v) if v else float('nan')
def analyse(out,err,spans,full):
    zero=int(re.search(r'ZERO (\d+)',err)[1]); late=[int(x)/1e3 for x in re.findall(r'LATE (\d+)\n',err)]
    R=D(dict);B=D(list);X={};P=[];J=D(list);H={}
    for log in sorted((out/'logs').iterdir()):
        m=re.search(r'\d+',log.name)
        if not m: continue
        n=int(m[0])
        for l in log.read_text(errors='replace').splitlines():
            if l[:2]!='@ ': continue
            try:
                w=l.split();t=(int(w[1])-zero)/1e3;k=w[2]
                if k=='R':
                    if w[3] in('admit','job','fwd'): R[w[4]].setdefault(w[3],(t,n))
                    else: R[w[4]][w[3]]=(t,n)
                elif k=='B': B[n,w[3],int(w[4])].append(t)
                elif k=='X': X[w[4]]=w[3];H[n,w[3]]=(int(w[5]),t)
                elif k=='P': P.append((t,n,*map(int,w[3:9])))
                elif k=='J': J[n,w[3]].append((t,*map(int,w[4:8])))
            except Exception: pass
    def b(n,s,h,t):
        c=[x for x in B.get((n,s,h),[]) if abs(x-t)<1500]
        return min(c,key=lambda x:abs(x-t)) if c else None
    rows=[];bad=D(int)
    for l in open(out/'transfers.csv'):
        w=l.split(',')
        if w[8] not in X: continue
        key=X[w[8]];r=R[key]
        try:
            e=r['admit'][1];L=r['ready'][1];h,t=H[e,key]
            ts=[int(w[5])/1e3]+[r[s][0] for s in('admit','job','fwd','lin','ljob','ready')]+[b(L,'proposed',h,t),b(L,'published',h,t),b(L,'certified',h,t),r['rcpt'][0],int(w[6])/1e3]
            if None not in ts: rows.append((ts,e,L))
            else: bad[str(ts.index(None))]+=1
        except Exception as x: bad[repr(x)[:14]]+=1
    names='in gath adm hop lq lchk pace pub qc commit out'.split()
    print(f'proxy late {q(late,.5):.1f} {q(late,.99):.1f}; rows {len(rows)} of {len(X)} bad {sorted(bad.items(),key=lambda x:-x[1])[:2]}')
    for a,z in spans:
        a*=1e3;z*=1e3
        rs=sorted((r for r in rows if a<=r[0][0]<z),key=lambda r:r[0][-1]-r[0][0])
        if not rs: print('none',a);continue
        tot=lambda rs:[r[0][-1]-r[0][0] for r in rs]
        L=rs[len(rs)//2][2]
        print(f'[{a/1e3:.0f}-{z/1e3:.0f}] L{L} p50 {q(tot(rs),.5):.0f} p99 {q(tot(rs),.99):.0f}',*names)
        for nm,s in(('mid',rs[len(rs)*2//5:len(rs)*3//5]),('top',rs[-len(rs)//100:])):
            print(nm,*(f'{mean([r[0][i+1]-r[0][i] for r in s]):.0f}' for i in range(11)),'| e',*(f'{e}:{100*sum(r[1]==e for r in s)//len(s)}' for e in sorted({r[1] for r in s})))
        p=[x for x in P if a<=x[0]<z]
        f=lambda v:f'{q(v,.5):.0f}/{q(v,.99):.0f}'
        print(f'blk/s {len(p)*1e3/(z-a):.0f} n {f([x[2] for x in p])} conf {mean([x[3] for x in p]):.2f} pace {f([x[4]/1e3 for x in p])} starv {f([x[5]/1e3 for x in p])} qcl {f([x[6]/1e3 for x in p])} coded {mean([x[7] for x in p]):.2f}')
        if not full: continue
        pub={k[2]:t for k,v in B.items() if k[:2]==(L,'published') for t in v if a<=t<z}
        print('node share p50/p99; since pub: sight link vote exec cert conf seal commit')
        for n in sorted({k[0] for k in B}):
            mine=[r for r in rs if r[1]==n]
            print(n,f'{100*len(mine)//len(rs)}%',f(tot(mine)),*(f([x-t for h,t in pub.items() if (x:=b(n,s,h,t)) is not None]).replace('nan/nan','-') for s in'sighted linked voted executed certified confirmed sealed committed'.split()))
        print('jobs: /s size wait run busy% cpu%')
        for n in(L,2 if L!=2 else 3):
            o=[]
            for (m,k),v in sorted(J.items()):
                v=[x for x in v if a<=x[0]<z]
                if m==n and v and (sum(x[3] for x in v)/(z-a)>20 or k=='build'): o.append(f'{k} {len(v)*1e3/(z-a):.0f} {mean([x[1] for x in v]):.0f} {f([x[2]/1e3 for x in v])} {f([x[3]/1e3 for x in v])} {sum(x[3] for x in v)/(z-a)/10:.0f} {sum(x[4] for x in v)/(z-a)/10:.0f}')
            print(n,'; '.join(o))
def run(name,knobs,flags,main=False,full=True):
    out=Path('/var/tmp/probe-run');shutil.rmtree(out,ignore_errors=True);rel='../candidate/target/release/';t=time.time()
    cmd=['../candidate/bench/main-job','--out',str(out)] if main else [rel+'epochal-lab','run','--out',str(out),*'--validators 5 --sites 3 --round-trip-ms 80 --accounts 4000000 --rate 30000 --warm-up 4 --seconds 10'.split(),*([] if '--threads' in flags else ['--threads','2'])]
    r=subprocess.run(cmd+flags.split(),env={**os.environ,'KNOBS':knobs},capture_output=True,text=True)
    print('##',name,knobs,flags,'rc',r.returncode,f'{time.time()-t:.0f}s')
    try:
        s=json.load(open(out/'summary.json'));print('p50',s['p50_ms'],'worst',s['worst_window_p99_ms'])
        print('p99s',*(l.split(',')[4].split('.')[0] for l in list(open(out/'timeline.csv'))[1:]))
        if main and full: analyse(out,r.stderr,[(10,16),(36,40)],True);analyse(out,r.stderr,[(1,10),(16,24),(24,33),(33,36)],False)
        elif main: analyse(out,r.stderr,[(1,33),(33,36),(36,40)],False)
        else: analyse(out,r.stderr,[(0,10)],full)
    except Exception as e:
        import traceback;print(traceback.format_exc()[-400:],re.sub(r'LATE \d+\n','',r.stderr)[-300:])
    sys.stdout.flush()
if __name__=='__main__':
    exec(sys.argv[1])
