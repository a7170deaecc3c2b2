/* Model of peer leases, pairs and terms. It extends peers.pml to a cluster that goes on without the processes that answer.
 * Check:  spin -a terms.pml && cc -O2 -DSAFETY -DCOLLAPSE -o pan pan.c && ./pan -m10000000
 * Each of -DNO_TERM, -DNO_WAIT, -DSHORT_WAIT, -DUNLISTED, -DFORGET, -DTWIN_IS_RESTART, -DREVIVE and -DUNTOLD,
 * passed to spin, drops one rule and must fail.
 * Processes 0 to 2 are a group's first, and may restart on their footings. A second process under the name of 1
 * is on the catalog's side, and prepares at any time.
 * Process 0 answers, and the log publishes one change. A round needs no majority here, which stands for any
 * replacement, restore or further process. Any message may be lost, so every partition is covered.
 * Not modelled: the catalog's own leases (publish.pml), older disks (peers.pml), and clocks that differ in rate.
 */
#define TERM 2  /* ticks. A peer lease lasts until the next tick, and a wait for one as long. */
#define DOWN(x) x = (x > 0 -> x - 1 : 0)
#ifdef SHORT_WAIT
#define WAIT (TERM - 1)
#else
#define WAIT TERM
#endif

/* The catalog. */
bit published;
bit listed[3];  /* the crew */
byte until[3];  /* the leader's count of each term */
bit word[3];    /* the process has prepared, and was not granting */
bit asked[3];   /* the name has been asked to prepare */
bit twinsWord;
mtype = { none, standing, ending, over };
mtype pair = none;  /* of processes 0 and 1 */

/* The nodes. */
byte term[3];
bit granting[3], prepared[3], paired[3], left[3];
bit clear[3];  /* process 0 has a peer lease from the name, which has not prepared */
bit grantPaired[3];

#ifdef NO_TERM
#define TAKES_PART(p) true
#else
#define TAKES_PART(p) (term[p] > 0)
#endif
#define LEFT(p) (left[p] && granting[p] == 0)
#ifdef TWIN_IS_RESTART
#define BY_WORD_1 (until[1] == 0 || word[1] || twinsWord)
#else
#define BY_WORD_1 (until[1] == 0 || word[1])
#endif
#ifdef NO_WAIT
#define ACCOUNTED true
#else
#define ACCOUNTED (until[0] == 0 || word[0] || until[2] == 0 || word[2] || BY_WORD_1)
#endif
#define PAIR_ENDED (until[0] == 0 || LEFT(0) || until[1] == 0 || LEFT(1))
#ifdef REVIVE
#define IN_PAIR (pair == standing || pair == ending)
#else
#define IN_PAIR (pair == standing)
#endif
#ifdef UNLISTED
#define LISTED(p) true
#else
#define LISTED(p) listed[p]
#endif
#define DROP(n) clear[n] = 0; grantPaired[n] = 0

active proctype world() {
  byte p;
end: do
  :: d_step { for (p : 0 .. 2) { DOWN(term[p]); DOWN(until[p]); granting[p] = 0; DROP(p) }; p = 0 }
  :: d_step { ACCOUNTED && (pair == none || pair == over || word[0] || word[1]) -> published = 1 }
  :: d_step { twinsWord = 1; asked[1] = 1 }
  :: d_step { pair == none -> pair = standing }
  :: d_step { pair == standing && PAIR_ENDED -> pair = ending }
  :: d_step { pair == ending -> pair = over }
  :: d_step { for (p : 0 .. 2) {  /* a new leader */
#ifdef FORGET
                until[p] = 0;
#else
                until[p] = (listed[p] -> WAIT : 0);
#endif
                word[p] = 0; asked[p] = published }; twinsWord = 0; p = 0 }
  :: d_step { TAKES_PART(0) && !prepared[0] && clear[1] && (clear[2] || paired[0] && grantPaired[1]) -> assert(!published) }
  od
}

proctype node(byte p) {
end: do
  :: d_step { !listed[p] -> listed[p] = 1 }
  :: d_step { listed[p] && until[p] == 0 -> listed[p] = 0 }
  :: d_step { LISTED(p) -> term[p] = TERM; until[p] = WAIT;  /* a leader's reply */
              prepared[p] = prepared[p] || asked[p] || published;
              left[p] = p < 2 && (left[p] || pair != none && !IN_PAIR); paired[p] = p < 2 && IN_PAIR && !left[p] }
  :: d_step { term[p] > 0 -> term[p] = TERM;  /* a majority says that it has no leader */
#ifndef UNTOLD
              until[p] = (listed[p] -> WAIT : 0)
#endif
            }
  :: d_step { prepared[p] = 1; asked[p] = 1; word[p] = granting[p] == 0 }
  :: d_step { p < 2 && pair == standing -> left[p] = 1; paired[p] = 0; if :: p == 0 -> grantPaired[1] = 0 :: else fi }
  :: d_step { p != 0 && TAKES_PART(p) -> granting[p] = 1;
              clear[p] = !prepared[p]; grantPaired[p] = paired[p] }
  :: d_step { p < 2 -> term[p] = 0; prepared[p] = 0; paired[p] = 0; left[p] = pair != none; granting[p] = 1;  /* a restart */
              if :: p == 0 -> DROP(1); DROP(2) :: else fi }
  od
}

init { atomic { run node(0); run node(1); run node(2) } }
