#!/usr/bin/env python3
"""x.py RATE ROUNDS 'variant' ... -- lab flags. Switches variants between the steps of one run."""
import sys,os,subprocess,random,re,tempfile,statistics as st
i=sys.argv.index('--'); rate,rounds,*vs=sys.argv[1:i]
order=[]
for _ in range(int(rounds)): order+=random.sample(vs,len(vs))
f=tempfile.mktemp()
def put(v): open(f+'.n','w').write(v); os.rename(f+'.n',f)
put(vs[0]); low=int(rate)//2
ladder=','.join(['%d,%s'%(low+1,rate) if os.environ.get('LULL') else rate]*len(order))
p=subprocess.Popen([os.path.dirname(os.path.abspath(__file__))+'/bin/hushdex-lab','bench',*sys.argv[i+1:],'--rate',str(low),'--cpu-at',f'{low+2},'+ladder],stderr=subprocess.PIPE,stdout=subprocess.DEVNULL,text=True,env=dict(os.environ,HX_FILE=f))
import signal;signal.signal(signal.SIGALRM,lambda *a:p.terminate());signal.alarm(int(os.environ.get("FOR",170)))
n=-1; res={v:[] for v in vs}; last=[]
for l in p.stderr:
    last=(last+[l])[-3:]
    if f' ran rate={low+2} ' in l: n=0
    elif n>=0 and f' ran rate={rate} ' in l and n<len(order):
        g=lambda k: float(re.search(k+r'=([-\d.e+]+)',l)[1])
        res[order[n]].append((g('p99_ms'),g('timely'),g('server_cores'),g('overdue'),'void=""' not in l)); n+=1
    else: continue
    if n<len(order): put(order[n])
    else: p.terminate()
for v,r in res.items():
    if r: print(f"{v}: p99",' '.join('%.0f%s'%(min(x[0],9999),'v'*x[4]) for x in r),'late%% %.2f cores %.2f overdue %d'%(100-100*st.mean(x[1] for x in r),st.mean(x[2] for x in r),max(x[3] for x in r)))
    else: print(str(last)[-300:])
