/* Model of the panel's quorums: no node answers from before a change that is published. outlast.pml has the durations.
 * Check it with ./check, which lists the cluster sizes and the shortcuts that must fail.
 *
 * The log names two panels in turn, OLD and NEW. Each is a set of node processes, one bit for each, so they
 * can stand for a restart, for growth, or for a drain that moves every shard to other nodes.
 * One change is published. One node lacks it, has no lease, and asks one panel, which need not be the newest.
 * That node may be a seat or not, own any shard, and have come back from any disk. No round needs a group's majority.
 * Any message may be lost or late, and any process may stop acting, so every crash and partition is covered.
 * A leader remembers nothing that the seats would not say again, so elections change nothing.
 * Once, the catalog is restored from its archive or a backup, or all its members are rolled back.
 */
#ifndef OLD
#define OLD 7
#define NEW 14
#endif
#define PROCESSES 9
#define BIT(set, i) ((set) >> (i) & 1)
#define THREE(set, i) (BIT(set, i) + BIT(set, i + 1) + BIT(set, i + 2))
#define COUNT(set) (THREE(set, 0) + THREE(set, 3) + THREE(set, 6))
#define SEATS(p) (p == 0 -> OLD : NEW)
#ifdef SMALL_QUORUM
#define TO_ANSWER(p) (quorum[p] - 1)
#else
#define TO_ANSWER(p) quorum[p]
#endif

/* The catalog. A panel is only named until the archive has its record. */
mtype = { unlisted, named, open, closed, over };
mtype state[2];
byte quorum[2];
bit archived;          /* the archive has the record that names NEW */
bit anyPanel;          /* a backup was restored, so panels that the log lacks may be answering */
bit asked, proposed, published;
bit wentBack;

/* The processes. Seats and grants are kept only for the panel that the node uses. */
bit uses;
bit sentEarly, sentLate;  /* a reply that gives a seat was sent before, or after, the publication was proposed */
short prepared;        /* its bound has the change */
short forked;          /* its bound is as high, but has a change that the log has lost */
short seated, left;    /* a process leaves by hearing of the close, or by ending */
short granted;        /* a grant without the change runs */
hidden short bad, rest, j, k;

/* Sorting the processes that are in the same panels removes their symmetry. */
#define KEY(i) (BIT(prepared, i) | BIT(forked, i) << 1 | BIT(seated, i) << 2 | BIT(left, i) << 3 | BIT(granted, i) << 4)
#define ALIKE(i) (BIT(OLD, i) == BIT(OLD, i + 1) && BIT(NEW, i) == BIT(NEW, i + 1))
#define SWAP(set) set = set ^ ((BIT(set, k) != BIT(set, k + 1)) * 3 << k)
inline tidy() {
  for (j : 0 .. PROCESSES - 2) {
    k = j;
    do
    :: k >= 0 && ALIKE(k) && KEY(k) > KEY(k + 1) -> SWAP(prepared); SWAP(forked); SWAP(seated); SWAP(left); SWAP(granted); k--
    :: else -> break
    od
  }; skip
}

#ifdef COUNT_GRANTOR
#define CLEARED prepared
#elif defined(COUNT_FORK)
#define CLEARED ((prepared | forked) & ~granted)
#else
#define CLEARED (prepared & ~granted)
#endif
#ifdef FORGET_GRANTS
#define GONE left
#else
#define GONE (left & ~granted)
#endif
#if defined(ONLY_NEW)
#define STANDS(p) (state[p] == open || p == 1 && state[p] == closed)
#elif defined(ONLY_OLD)
#define STANDS(p) ((state[p] == open || state[p] == closed) && (p == 0 || state[0] == over))
#else
#define STANDS(p) (state[p] == open || state[p] == closed)
#endif
#ifdef OPEN_UNARCHIVED
#define MAY_OPEN true
#else
#define MAY_OPEN archived
#endif

/* What outlast.pml shows: after a period without renewal, no seat or grant is left, and no late reply gives one. */
inline periodEnds() { seated = 0; granted = 0; sentEarly = 0; sentLate = 0 }
inline goBack() { wentBack = 1; asked = 0; proposed = 0 }
inline loseTheChange() { forked = prepared; prepared = 0; sentEarly = sentEarly | sentLate; sentLate = 0 }

proctype panel(bit p) {
end: do
  :: d_step { state[p] == open && p == uses -> sentEarly = sentEarly | !proposed; sentLate = proposed }
  :: d_step { state[p] == open -> state[p] = closed }
  :: d_step { state[p] == closed -> state[p] = over; if :: p == uses -> periodEnds() :: else fi }
  :: d_step { STANDS(p) && p == uses -> rest = SEATS(p) & ~GONE; state[p] = (COUNT(rest) < quorum[p] -> over : state[p]) }
  od
}

proctype catalog() {
end: do
  :: d_step { state[1] == unlisted && !wentBack -> state[1] = named }
  :: d_step { state[1] != unlisted && !wentBack -> archived = 1 }
  :: d_step { state[1] == named && MAY_OPEN -> state[1] = open }
  :: d_step { state[1] == named -> state[1] = over }
  :: asked = 1
  :: d_step { asked && !anyPanel ->
              rest = OLD & ~CLEARED & ~(uses == 0 -> GONE : 0); bad = STANDS(0) && COUNT(rest) >= quorum[0];
              rest = NEW & ~CLEARED & ~(uses == 1 -> GONE : 0); bad = bad || STANDS(1) && COUNT(rest) >= quorum[1];
              proposed = proposed || !bad }
  :: d_step { proposed -> published = 1 }

  /* The archive has the change, but may lack any later record of a panel. */
  :: d_step { !wentBack && !published -> goBack(); state[0] = open;
#ifdef RESTORE_NAMED
              state[1] = (archived -> named : unlisted)
#else
              state[1] = (archived -> open : unlisted)
#endif
            }
  /* A backup from before NEW. */
  :: d_step { !wentBack && !published -> goBack(); loseTheChange(); state[0] = open; state[1] = unlisted;
#ifndef TRUST_BACKUP
              anyPanel = 1
#endif
            }
  :: d_step { anyPanel -> anyPanel = 0; if :: state[uses] == unlisted -> periodEnds() :: else fi }
  /* A rollback of every member. As for lost changes, some node that knows better has to report before the next round. */
  :: d_step { !wentBack && !published -> goBack(); loseTheChange(); state[0] = open;
#ifdef IGNORE_UNLISTED
              state[1] = unlisted
#else
              state[1] = closed
#endif
            }
  :: assert(COUNT(granted) < TO_ANSWER(uses) || !published)
  od
}

#if defined(LATE_REPLY) || defined(BY_NAME)  /* a process that has left takes its seat again, or its successor does */
#define MAY_SIT true
#else
#define MAY_SIT !(left & me)
#endif

proctype node(short me) {
end: do
  :: d_step { asked && !(forked & me) -> prepared = prepared | me; tidy() }
  :: d_step { SEATS(uses) & me && sentEarly && MAY_SIT -> seated = seated | me; tidy() }
  :: d_step { SEATS(uses) & me && sentLate && MAY_SIT && !(forked & me) -> seated = seated | me;
#ifndef SEAT_BEHIND
              prepared = prepared | me;
#endif
              tidy() }
  :: d_step { seated & ~prepared & me -> granted = granted | me; tidy() }
  :: d_step { granted & me -> granted = granted & ~me; tidy() }
#ifndef BY_NAME
  :: d_step { SEATS(uses) & me && state[uses] == closed -> left = left | me; seated = seated & ~me; tidy() }
#endif
#ifndef LATE_REPLY
  :: d_step { SEATS(uses) & me -> left = left | me; seated = seated & ~me; prepared = prepared & ~me; forked = forked & ~me; tidy() }
#endif
#ifdef TWIN_IS_RESTART
  :: d_step { seated & me -> left = left | me; tidy() }
#endif
  od
}

init {
  byte i;
  atomic {
    if :: uses = 0 :: uses = 1 fi;
    state[0] = open; state[1] = unlisted;
    quorum[0] = COUNT(OLD) / 2 + 1; quorum[1] = COUNT(NEW) / 2 + 1;
    for (i : 0 .. PROCESSES - 1) { if :: BIT(OLD | NEW, i) -> run node(1 << i) :: else fi };
    run panel(0); run panel(1); run catalog()
  }
}
