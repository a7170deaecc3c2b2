/* Model of a panel's term: once a leader takes a closed panel for over, none of its promises runs, or ever will.
 * Check it with ./check, which lists the shortcuts that must fail.
 *
 * One seat stands for a quorum that is cut off, and never hears of the close. Leaders renew its term, and so does a
 * majority of the members that the panel names, which are 0 to 2. One of them is replaced, or with GROW two are added.
 * Any member may restart, with an older disk too, at any time. Any message may be lost, or late by up to LATE ticks.
 * Clocks run at one rate here. The product adds a tenth to each wait, which the simulation checks.
 */
#ifndef TERM
#define TERM 3
#endif
#define PROMISE 2
#define LATE 2
#define NAMED 7
#ifdef GROW
#define MEMBERS 5
#define LATER 31
#else
#define MEMBERS 4
#define LATER 14
#endif
#define BIT(set, i) ((set) >> (i) & 1)
#define COUNT(set) (BIT(set, 0) + BIT(set, 1) + BIT(set, 2) + BIT(set, 3) + BIT(set, 4))
#define DOWN(x) x = (x > 0 -> x - 1 : 0)
#define RAISE(x, to) x = (x < (to) -> (to) : x)

/* The catalog. */
byte present = NAMED;
bit closed, over;
byte knows;             /* the members that have committed the close */
byte knownFor[MEMBERS]; /* for how long the running process has */
byte pollAge, quiet;    /* the leader's last question, and the members that have known for a term before it */

/* The seat, and a node that asks it. */
byte term = TERM, promise;
byte reportAge, vouched;  /* the seat's last report, and the members that have vouched in reply */
bit renewed;              /* a leader has replied to it */

#ifdef SHORT_WAIT
#define WAIT (TERM - 1 + pollAge)
#elif defined(IGNORE_DELAY)
#define WAIT TERM
#else
#define WAIT (TERM + pollAge)
#endif
#ifdef PRESENT_MEMBERS
#define VOTERS present
#else
#define VOTERS NAMED
#endif
#ifdef ONE_CLOCK
#define ENOUGH_QUIET (quiet != 0)
#else
#define ENOUGH_QUIET (2 * COUNT(quiet & VOTERS) >= COUNT(VOTERS))
#endif
#ifdef ONE_VOUCHER
#define ENOUGH_VOUCHED (vouched != 0)
#elif defined(ANY_VOUCHERS)
#define ENOUGH_VOUCHED (2 * COUNT(vouched) > COUNT(NAMED))
#else
#define ENOUGH_VOUCHED (2 * COUNT(vouched & NAMED) > COUNT(NAMED))
#endif
#ifdef REVIVE
#define RUNS true
#else
#define RUNS (term > 0)
#endif
#ifdef FROM_REPLY
#define RENEWAL TERM
#else
#define RENEWAL (TERM - reportAge)
#endif
#ifdef RENEW_CLOSED
#define MAY_RENEW (!over)
#else
#define MAY_RENEW (!closed)
#endif
#ifdef VOUCH_CLOSED
#define MAY_VOUCH true
#else
#define MAY_VOUCH !BIT(knows, m)
#endif
#ifdef LONG_PROMISE
#define LASTS PROMISE
#else
#define LASTS (term < PROMISE -> term : PROMISE)
#endif
hidden byte i;

active proctype world() {
end: do
  :: d_step { DOWN(term); DOWN(promise);
              for (i : 0 .. MEMBERS - 1) { knownFor[i] = knownFor[i] + (BIT(knows & VOTERS, i) && knownFor[i] < TERM + LATE) };
              if :: reportAge < LATE -> reportAge++ :: else -> reportAge = 0; vouched = 0; renewed = 0 fi;
              if :: pollAge < LATE -> pollAge++ :: else -> pollAge = 0; quiet = 0 fi }
  :: d_step { reportAge = 0; vouched = 0; renewed = 0 }
  :: d_step { MAY_RENEW -> renewed = 1 }
  :: d_step { renewed || ENOUGH_VOUCHED && RUNS -> RAISE(term, RENEWAL) }
  :: d_step { term > 0 -> RAISE(promise, LASTS) }
  :: closed = 1
  :: d_step { pollAge = 0; quiet = 0 }  /* by this leader or a new one */
  :: d_step { ENOUGH_QUIET -> over = 1 }
  :: present = LATER
  :: assert(!over || promise == 0)
  od
}

active [MEMBERS] proctype member() {
  byte m = _pid - 1;
end: do
  :: d_step { closed && BIT(present, m) -> knows = knows | 1 << m }
  :: d_step { BIT(present | NAMED, m) && MAY_VOUCH -> vouched = vouched | 1 << m }
  :: d_step { BIT(knows, m) && knownFor[m] >= WAIT -> quiet = quiet | 1 << m }
  :: d_step { knows = knows & ~(1 << m);  /* a restart, from any disk */
#ifndef TIME_ON_DISK
              knownFor[m] = 0
#endif
            }
  od
}
