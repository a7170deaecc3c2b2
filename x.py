#!/usr/bin/env python3
"""x.py RATES ROUNDS 'variant' ... -- lab flags. Switches variants between the steps of one run, and samples the servers' CPU."""
import sys,os,subprocess,random,re,tempfile,statistics as st,threading,time,glob,signal
i=sys.argv.index('--'); rates,rounds,*vs=sys.argv[1:i]
cells=[(r,v) for r in rates.split(',') for v in vs]; order=[]
for _ in range(int(rounds)): order+=random.sample(cells,len(cells))
f=tempfile.mktemp()
def put(v): open(f+'.n','w').write(v); os.rename(f+'.n',f)
put(vs[0]); low=30000
p=subprocess.Popen([os.environ.get('BIN',os.path.dirname(os.path.abspath(__file__))+'/bin')+'/hushdex-lab','bench',*sys.argv[i+1:],'--rate',str(low),'--cpu-at',','.join([str(low+2)]+[r for r,_ in order])],stderr=subprocess.PIPE,stdout=subprocess.DEVNULL,text=True,env=dict(os.environ,HX_FILE=f))
signal.signal(signal.SIGALRM,lambda *a:p.terminate());signal.alarm(int(os.environ.get("FOR",170)))
S=[]
def sample():
    ps=[]
    for c in glob.glob(f'/proc/{p.pid}/task/*/children'):
        for k in open(c).read().split(): ps.append((open(f'/proc/{k}/cmdline').read().split('\0')[1],int(k)))
    while True:
        s={'t':time.time(),'node':0,'catalog':0,'ingest':0,'nice':0}
        try:
            for role,k in ps:
                s[role]+=time.clock_gettime((~k<<3)|2)
                if role=='node': s['nice']+=os.getpriority(0,k)/3
        except OSError: return
        S.append(s); time.sleep(.1)
def use(a,b):
    w=[s for s in S if a<=s['t']<=b]
    if len(w)<2: return 0,0,0,0
    return *((w[-1][k]-w[0][k])/(w[-1]['t']-w[0]['t']) for k in('node','catalog','ingest')),st.mean(s['nice'] for s in w)
n=-1; res={c:[] for c in cells}; last=[]; secs=[]
for l in p.stderr:
    last=(last+[l])[-3:]
    if f' ran rate={low+2} ' in l: n=0; threading.Thread(target=sample,daemon=True).start()
    elif 0<=n<len(order) and f' ran rate={order[n][0]} ' in l:
        g=lambda k: float(re.search(' '+k+r'=([-\d.e+]+)',l)[1])
        t=g('start')/1e3; ss=[float(x) for x in re.search(r'secs=([\d,]*)',l)[1].split(',') if x]
        res[order[n]].append((g('p99_ms'),g('timely'),g('p50'),g('overdue'),'void=""' not in l,*use(t,t+len(ss))))
        secs+=[(order[n],x,*use(t+j,t+j+1)) for j,x in enumerate(ss)]; n+=1
    else: continue
    if n<len(order): put(order[n][1])
    else: p.terminate()
for k,w in (('slow',[s for s in secs if s[1]>40]),('ok',[s for s in secs if s[1]<=40])):
    if w: print(k,len(w),'s: node %.2f cat %.2f ing %.2f nice %.0f'%tuple(st.mean(s[j] for s in w) for j in(2,3,4,5)))
if os.environ.get('SECS'):
    for s in secs: print(*s[0],'p99 %.0f node %.2f cat %.2f ing %.2f nice %.0f'%s[1:],file=open(os.environ['SECS'],'a'))
for (rate,v),r in res.items():
    m=lambda j: st.mean(x[j] for x in r)
    if r: print(f"{int(rate)//1000}k {v}:",' '.join('%.0f%s'%(min(x[0],9999),'v'*x[4]) for x in r),'late%.1f p50 %.1f n%.2f i%.2f ni%.0f od%dk'%(100-100*m(1),m(2),m(5),m(6)+m(7),m(8),max(x[3] for x in r)/1e3))
if n<=0: print(str(last)[-500:])
