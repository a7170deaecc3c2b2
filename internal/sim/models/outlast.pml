/* Model of a panel's outlast period: once a leader takes a closed panel for over, none of its lease grants runs, or ever will.
 * Check it with ./check, which lists the shortcuts that must fail.
 *
 * One seat stands for a quorum that is cut off, and never hears of the close. Leaders renew its period, and so does a
 * majority of the members that the panel names, which are 0 to 2. One of them is replaced, or with GROW two are added.
 * Any member may restart, with an older disk too, at any time. Any message may be lost, or late by up to LATE ticks.
 * Clocks run at one rate here. The product adds a tenth to each wait, which the simulation checks.
 */
#ifndef PERIOD
#define PERIOD 3
#endif
#define GRANT 2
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
byte pollAge, quiet;    /* the leader's last question, and the members that have known for a period before it */

/* The seat, and a node that asks it. */
byte period = PERIOD, grant;
byte reportAge, vouched;  /* the seat's last report, and the members that have vouched in reply */
bit renewed;              /* a leader has replied to it */

#ifdef SHORT_WAIT
#define WAIT (PERIOD - 1 + pollAge)
#elif defined(IGNORE_DELAY)
#define WAIT PERIOD
#else
#define WAIT (PERIOD + pollAge)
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
#define RUNS (period > 0)
#endif
#ifdef FROM_REPLY
#define RENEWAL PERIOD
#else
#define RENEWAL (PERIOD - reportAge)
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
#ifdef LONG_GRANT
#define LASTS GRANT
#else
#define LASTS (period < GRANT -> period : GRANT)
#endif
hidden byte i;

active proctype world() {
end: do
  :: d_step { DOWN(period); DOWN(grant);
              for (i : 0 .. MEMBERS - 1) { knownFor[i] = knownFor[i] + (BIT(knows & VOTERS, i) && knownFor[i] < PERIOD + LATE) };
              if :: reportAge < LATE -> reportAge++ :: else -> reportAge = 0; vouched = 0; renewed = 0 fi;
              if :: pollAge < LATE -> pollAge++ :: else -> pollAge = 0; quiet = 0 fi }
  :: d_step { reportAge = 0; vouched = 0; renewed = 0 }
  :: d_step { MAY_RENEW -> renewed = 1 }
  :: d_step { renewed || ENOUGH_VOUCHED && RUNS -> RAISE(period, RENEWAL) }
  :: d_step { period > 0 -> RAISE(grant, LASTS) }
  :: closed = 1
  :: d_step { pollAge = 0; quiet = 0 }  /* by this leader or a new one */
  :: d_step { ENOUGH_QUIET -> over = 1 }
  :: present = LATER
  :: assert(!over || grant == 0)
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
